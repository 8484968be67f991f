-- The cards of one letter share a number, and each keeps its own sender.
SET KEYS BY ROW;

INSERT INTO spreadsheet.correspondence (signature, written, author, author_uri, institution)
SELECT c.number,
  FORMAT_TEXT('{}-{}-{}', PARSE_TEXT('{}.{}.{}', c.day, 3), PARSE_TEXT('{}.{}.{}', c.day, 2),
    PARSE_TEXT('{}.{}.{}', c.day, 1)),
  FORMAT_TEXT('{}, {}', c.surname, c.forename),
  'https://d-nb.info/gnd/' || PARSE_TEXT('gnd:{}', c.authority, 1), c.location
FROM cards.card c
UNION
SELECT c.number,
  FORMAT_TEXT('{}-{}-{}', PARSE_TEXT('{}.{}.{}', c.day, 3), PARSE_TEXT('{}.{}.{}', c.day, 2),
    PARSE_TEXT('{}.{}.{}', c.day, 1)),
  c.unsplit_name,
  'https://d-nb.info/gnd/' || PARSE_TEXT('gnd:{}', c.authority, 1), c.location
FROM cards.card c WHERE c.unsplit_name IS NOT NULL;
