-- Modelled on ArchivesSpace. Controlled values are rows of enumeration_value.
CREATE TABLE enumeration_value (id INTEGER PRIMARY KEY, value TEXT);
CREATE TABLE repository (id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE archival_object (
  id INTEGER PRIMARY KEY, repo_id INTEGER REFERENCES repository (id), component_id TEXT, title TEXT,
  level_id INTEGER REFERENCES enumeration_value (id), publish INTEGER, suppressed INTEGER);
-- begin and end hold YYYY, YYYY-MM or YYYY-MM-DD.
CREATE TABLE date (
  id INTEGER PRIMARY KEY, archival_object_id INTEGER REFERENCES archival_object (id),
  expression TEXT, "begin" TEXT, "end" TEXT);
CREATE TABLE agent_person (id INTEGER PRIMARY KEY);
CREATE TABLE name_person (
  id INTEGER PRIMARY KEY, agent_person_id INTEGER REFERENCES agent_person (id),
  primary_name TEXT, rest_of_name TEXT, sort_name TEXT, authorized INTEGER);
CREATE TABLE name_authority_id (
  id INTEGER PRIMARY KEY, name_person_id INTEGER REFERENCES name_person (id), authority_id TEXT);
CREATE TABLE linked_agents_rlshp (
  id INTEGER PRIMARY KEY, archival_object_id INTEGER REFERENCES archival_object (id),
  agent_person_id INTEGER REFERENCES agent_person (id), role_id INTEGER REFERENCES enumeration_value (id));

INSERT INTO enumeration_value VALUES (1, 'item'), (2, 'file'), (5, 'creator'), (6, 'subject');
INSERT INTO repository SELECT id, name FROM input_holder;
INSERT INTO archival_object SELECT id, holder_id, shelfmark, title, 1, is_public, 0 FROM input_item;
INSERT INTO date SELECT id, id, date_text, date_from, date_to FROM input_item WHERE date_text IS NOT NULL;
INSERT INTO agent_person SELECT id FROM input_agent;
INSERT INTO name_person SELECT id, id, surname, forename, name, 1 FROM input_agent;
INSERT INTO name_authority_id SELECT id, id, uri FROM input_agent WHERE uri IS NOT NULL;
INSERT INTO linked_agents_rlshp SELECT id, letter_id, person_id, IIF(is_sender, 5, 6) FROM input_name;

CREATE INDEX archival_object_repository ON archival_object (repo_id);
CREATE INDEX date_object ON date (archival_object_id);
CREATE INDEX date_expression ON date (expression);
CREATE INDEX name_person_agent ON name_person (agent_person_id);
CREATE INDEX name_person_sort_name ON name_person (sort_name);
CREATE INDEX name_authority_id_name ON name_authority_id (name_person_id);
CREATE INDEX name_authority_id_value ON name_authority_id (authority_id);
CREATE INDEX linked_agents_object ON linked_agents_rlshp (archival_object_id);
CREATE INDEX linked_agents_agent ON linked_agents_rlshp (agent_person_id);
ANALYZE main;
