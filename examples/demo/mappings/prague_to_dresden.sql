-- Only letters ('dopis') pass. PARSE_TEXT gives NULL for a name such as 'Novalis', so the whole name is copied too.
INSERT INTO dresden.correspondence (title, year, name, last_name, first_name, owner)
SELECT r.nazev, r.rok, r.autor, PARSE_TEXT('{}, {}', r.autor, 1), PARSE_TEXT('{}, {}', r.autor, 2), r.instituce
FROM prague.rukopis r WHERE r.druh = 'dopis';
