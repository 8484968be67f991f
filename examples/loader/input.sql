-- Normalizes one member's CSV rows, in the temporary table input_row, for its catalog.sql to read.
CREATE TEMP TABLE input_holder (id INTEGER PRIMARY KEY, name TEXT);
INSERT INTO input_holder (name) SELECT DISTINCT holder FROM input_row;

CREATE TEMP TABLE input_letter (id INTEGER PRIMARY KEY, reference TEXT UNIQUE, date_from TEXT, date_to TEXT, sent TEXT, holder_id INTEGER);
INSERT OR IGNORE INTO input_letter (reference, date_from, date_to, sent, holder_id)
SELECT r.reference, r.date_from, r.date_to, r.sent, h.id FROM input_row r JOIN input_holder h ON h.name = r.holder;

CREATE TEMP VIEW input_pair AS
SELECT l.id AS letter_id, r.sender_id, r.addressee_id
FROM input_row r JOIN input_letter l ON l.reference = r.reference;

CREATE TEMP VIEW input_participant AS
SELECT letter_id, sender_id AS person_id, TRUE AS is_sender FROM input_pair
UNION SELECT letter_id, addressee_id, FALSE FROM input_pair;
