-- Adds to ../loader/input.sql what the four catalogs record of a letter.
CREATE TEMP TABLE input_name (
  id INTEGER PRIMARY KEY, letter_id INTEGER, person_id INTEGER, is_sender BOOLEAN, name TEXT, uri TEXT);
INSERT INTO input_name (letter_id, person_id, is_sender, name, uri)
SELECT p.letter_id, p.person_id, p.is_sender, s.name, 'https://d-nb.info/gnd/' || s.gnd
FROM input_participant p JOIN input_person s ON s.id = p.person_id WHERE s.name IS NOT NULL;
CREATE INDEX temp.input_name_letter ON input_name (letter_id);

CREATE TEMP VIEW input_agent AS
SELECT id, name, surname, forename, 'https://d-nb.info/gnd/' || gnd AS uri FROM input_person WHERE name IS NOT NULL;

-- The fifth letter of each member, and each fiftieth after it, is a draft.
CREATE TEMP TABLE input_item (
  id INTEGER PRIMARY KEY, shelfmark TEXT, title TEXT, date_from TEXT, date_to TEXT, date_text TEXT,
  holder_id INTEGER, is_public BOOLEAN);
INSERT INTO input_item
SELECT l.id, l.reference,
  'Letter' || IFNULL(' from ' || GROUP_CONCAT(n.name, ' and ') FILTER (WHERE n.is_sender), '')
    || IFNULL(' to ' || GROUP_CONCAT(n.name, ' and ') FILTER (WHERE NOT n.is_sender), ''),
  l.date_from, NULLIF(l.date_to, '..'), IIF(l.date_to IS NULL, l.date_from, IFNULL(l.date_from, '') || '/' || l.date_to),
  l.holder_id, l.id % 50 <> 5
FROM input_letter l LEFT JOIN input_name n ON n.letter_id = l.id GROUP BY l.id;
