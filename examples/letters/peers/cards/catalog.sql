-- A card index of senders, with split names and dates as in 23.07.1793. It records no addressee.
-- unsplit_name holds a name that is not exactly 'Surname, Forename', such as 'Novalis'.
CREATE TABLE card (
  id INTEGER PRIMARY KEY, number TEXT, day TEXT, surname TEXT COLLATE NOCASE, forename TEXT,
  unsplit_name TEXT, authority TEXT, location TEXT);
CREATE INDEX card_name ON card (surname, forename);
CREATE INDEX card_unsplit_name ON card (unsplit_name);
CREATE INDEX card_authority ON card (authority);

INSERT INTO card (number, day, surname, forename, unsplit_name, authority, location)
SELECT l.reference, strftime('%d.%m.%Y', l.sent), s.surname, s.forename,
  IIF(s.name NOT LIKE '%, %' OR s.name LIKE '%, %, %', s.name, NULL), 'gnd:' || s.gnd, h.name
FROM input_letter l JOIN input_holder h ON h.id = l.holder_id
JOIN input_participant p ON p.letter_id = l.id AND p.is_sender JOIN input_person s ON s.id = p.person_id;
