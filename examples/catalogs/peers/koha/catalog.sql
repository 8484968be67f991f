-- Modelled on Koha, which keeps names and dates in MARCXML. There, marc_name and marc_date are views over it.
CREATE TABLE branches (branchcode TEXT PRIMARY KEY, branchname TEXT);
CREATE TABLE biblio (biblionumber INTEGER PRIMARY KEY, author TEXT, title TEXT, copyrightdate INTEGER);
CREATE TABLE items (
  itemnumber INTEGER PRIMARY KEY, biblionumber INTEGER REFERENCES biblio (biblionumber),
  homebranch TEXT REFERENCES branches (branchcode), itemcallnumber TEXT, itype TEXT);
CREATE TABLE marc_name (biblionumber INTEGER REFERENCES biblio (biblionumber), name TEXT, uri TEXT, relator TEXT);
CREATE TABLE marc_date (biblionumber INTEGER REFERENCES biblio (biblionumber), date_from TEXT, date_to TEXT, expression TEXT);

-- This catalog has no drafts.
DELETE FROM input_name WHERE letter_id IN (SELECT id FROM input_item WHERE NOT is_public);
DELETE FROM input_item WHERE NOT is_public;

INSERT INTO branches SELECT 'B' || id, name FROM input_holder;
INSERT INTO biblio
SELECT i.id, (SELECT MIN(name) FROM input_name WHERE letter_id = i.id AND is_sender), i.title, SUBSTR(i.date_from, 1, 4)
FROM input_item i;
INSERT INTO items SELECT id, id, 'B' || holder_id, shelfmark, 'LETTER' FROM input_item;
INSERT INTO marc_name SELECT letter_id, name, uri, IIF(is_sender, 'aut', 'rcp') FROM input_name;
INSERT INTO marc_date SELECT id, date_from, date_to, date_text FROM input_item WHERE date_text IS NOT NULL;

CREATE INDEX items_biblio ON items (biblionumber);
CREATE INDEX items_branch ON items (homebranch);
CREATE INDEX items_callnumber ON items (itemcallnumber);
CREATE INDEX marc_name_biblio ON marc_name (biblionumber);
CREATE INDEX marc_name_name ON marc_name (name);
CREATE INDEX marc_date_biblio ON marc_date (biblionumber);
CREATE INDEX marc_date_expression ON marc_date (expression);
ANALYZE main;
