INSERT INTO cards.card (id, number, day, surname, forename, unsplit_name, authority, location)
SELECT MAKE_KEY('card', l.id), l.reference,
  FORMAT_TEXT('{}.{}.{}', PARSE_TEXT('{}-{}-{}', CAST(l.sent AS TEXT), 3),
    PARSE_TEXT('{}-{}-{}', CAST(l.sent AS TEXT), 2), PARSE_TEXT('{}-{}-{}', CAST(l.sent AS TEXT), 1)),
  PARSE_TEXT('{}, {}', s.name, 1), PARSE_TEXT('{}, {}', s.name, 2), unsplit.name, 'gnd:' || s.gnd, r.name
FROM portal.letter l
LEFT JOIN portal.person s ON s.id = l.sender_id
LEFT JOIN portal.person unsplit ON unsplit.id = l.sender_id
  AND (unsplit.name NOT LIKE '%, %' OR unsplit.name LIKE '%, %, %')
LEFT JOIN portal.repository r ON r.id = l.repository_id;
