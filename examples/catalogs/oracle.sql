-- Appends one member's public letters to a flat database, which answers the questions without any mapping.
CREATE TABLE IF NOT EXISTS letter (shelfmark TEXT PRIMARY KEY, title TEXT, date_from TEXT, date_text TEXT, holder TEXT);
CREATE TABLE IF NOT EXISTS participant (shelfmark TEXT, is_sender BOOLEAN, name TEXT, uri TEXT);
CREATE VIEW IF NOT EXISTS sender AS SELECT * FROM letter JOIN participant USING (shelfmark) WHERE is_sender;
CREATE VIEW IF NOT EXISTS addressee AS SELECT * FROM participant WHERE NOT is_sender;

INSERT INTO letter
SELECT i.shelfmark, i.title, i.date_from, i.date_text, h.name
FROM input_item i JOIN input_holder h ON h.id = i.holder_id WHERE i.is_public;
INSERT INTO participant
SELECT i.shelfmark, n.is_sender, n.name, n.uri FROM input_item i JOIN input_name n ON n.letter_id = i.id WHERE i.is_public;
