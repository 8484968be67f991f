-- Modelled on AtoM. All entities share one sequence of ids, and text is in *_i18n tables.
CREATE TABLE term (id INTEGER PRIMARY KEY);
CREATE TABLE term_i18n (id INTEGER REFERENCES term (id), culture TEXT, name TEXT, PRIMARY KEY (id, culture));
CREATE TABLE actor (id INTEGER PRIMARY KEY, description_identifier TEXT);
CREATE TABLE actor_i18n (
  id INTEGER REFERENCES actor (id), culture TEXT, authorized_form_of_name TEXT, PRIMARY KEY (id, culture));
-- A nested set. Only a fonds has a repository, which is an actor, and its descendants inherit it.
CREATE TABLE information_object (
  id INTEGER PRIMARY KEY, identifier TEXT, level_of_description_id INTEGER REFERENCES term (id),
  repository_id INTEGER REFERENCES actor (id), lft INTEGER, rgt INTEGER);
CREATE TABLE information_object_i18n (
  id INTEGER REFERENCES information_object (id), culture TEXT, title TEXT, PRIMARY KEY (id, culture));
CREATE TABLE status (object_id INTEGER PRIMARY KEY, status_id INTEGER REFERENCES term (id));
-- A partial date has a zero month or day, as in 1792-06-00.
CREATE TABLE event (
  id INTEGER PRIMARY KEY, type_id INTEGER REFERENCES term (id), object_id INTEGER REFERENCES information_object (id),
  actor_id INTEGER REFERENCES actor (id), start_date DATE, end_date DATE);
CREATE TABLE event_i18n (id INTEGER REFERENCES event (id), culture TEXT, date TEXT, PRIMARY KEY (id, culture));
CREATE TABLE relation (id INTEGER PRIMARY KEY, subject_id INTEGER, object_id INTEGER, type_id INTEGER REFERENCES term (id));

INSERT INTO term_i18n VALUES
  (111, 'en', 'Creation'), (159, 'en', 'Draft'), (160, 'en', 'Published'), (161, 'en', 'Name access point'),
  (236, 'en', 'Fonds'), (242, 'en', 'Item');
INSERT INTO term SELECT id FROM term_i18n;

-- The last digit of an id gives the kind: 1 person, 2 repository, 3 fonds, 4 item, 5 event, 6 relation.
INSERT INTO actor SELECT 10 * id + 1001, uri FROM input_agent UNION ALL SELECT 10 * id + 1002, NULL FROM input_holder;
INSERT INTO actor_i18n
SELECT 10 * id + 1001, 'en', name FROM input_agent UNION ALL SELECT 10 * id + 1002, 'en', name FROM input_holder;

CREATE TEMP TABLE item_position AS
SELECT *, 2 * (ROW_NUMBER() OVER (ORDER BY holder_id, id) + holder_id) AS lft FROM input_item;
INSERT INTO information_object
SELECT 10 * holder_id + 1003, NULL, 236, 10 * holder_id + 1002, MIN(lft) - 1, MAX(lft) + 2 FROM item_position GROUP BY holder_id
UNION ALL SELECT 10 * id + 1004, shelfmark, 242, NULL, lft, lft + 1 FROM item_position;
INSERT INTO information_object_i18n
SELECT 10 * id + 1003, 'en', 'Correspondence' FROM input_holder UNION ALL SELECT 10 * id + 1004, 'en', title FROM input_item;
INSERT INTO status
SELECT 10 * id + 1003, 160 FROM input_holder UNION ALL SELECT 10 * id + 1004, IIF(is_public, 160, 159) FROM input_item;

CREATE TEMP TABLE creation AS
SELECT 10 * ROW_NUMBER() OVER () + 1005 AS id, i.id AS letter_id, n.person_id, i.date_from, i.date_to, i.date_text
FROM input_item i LEFT JOIN input_name n ON n.letter_id = i.id AND n.is_sender;
INSERT INTO event
SELECT id, 111, 10 * letter_id + 1004, 10 * person_id + 1001,
  SUBSTR(date_from || '-00-00', 1, 10), SUBSTR(date_to || '-00-00', 1, 10) FROM creation;
INSERT INTO event_i18n SELECT id, 'en', date_text FROM creation;
INSERT INTO relation SELECT 10 * id + 1006, 10 * letter_id + 1004, 10 * person_id + 1001, 161 FROM input_name WHERE NOT is_sender;

CREATE INDEX actor_identifier ON actor (description_identifier);
CREATE INDEX actor_i18n_name ON actor_i18n (authorized_form_of_name);
-- With an index on lft of all rows, the view in peer.yaml would scan half of the table for each item.
CREATE INDEX information_object_fonds ON information_object (lft, rgt, repository_id) WHERE repository_id IS NOT NULL;
CREATE INDEX event_object ON event (object_id);
CREATE INDEX event_actor ON event (actor_id);
CREATE INDEX relation_subject ON relation (subject_id);
CREATE INDEX relation_object ON relation (object_id);
CREATE INDEX event_i18n_date ON event_i18n (date);
ANALYZE main;
