-- Modelled on Omeka S. Letters and persons are resources, and each field is a row of value.
CREATE TABLE property (id INTEGER PRIMARY KEY, local_name TEXT);
CREATE TABLE resource_class (id INTEGER PRIMARY KEY, local_name TEXT);
CREATE TABLE resource (
  id INTEGER PRIMARY KEY, resource_class_id INTEGER REFERENCES resource_class (id), title TEXT, is_public BOOLEAN);
CREATE TABLE value (
  id INTEGER PRIMARY KEY, resource_id INTEGER REFERENCES resource (id), property_id INTEGER REFERENCES property (id),
  value_resource_id INTEGER REFERENCES resource (id), value TEXT, uri TEXT);

INSERT INTO property VALUES (2, 'creator'), (7, 'date'), (10, 'identifier'), (72, 'owner'), (77, 'recipient');
INSERT INTO resource_class VALUES (1, 'Letter'), (2, 'Person');

-- Letters have even ids, and persons odd ones.
INSERT INTO resource
SELECT 2 * id, 1, title, is_public FROM input_item UNION ALL SELECT 2 * id + 1, 2, name, TRUE FROM input_agent;
INSERT INTO value (resource_id, property_id, value)
SELECT 2 * id, 10, shelfmark FROM input_item
UNION ALL SELECT 2 * id, 7, date_text FROM input_item WHERE date_text IS NOT NULL
UNION ALL SELECT 2 * i.id, 72, h.name FROM input_item i JOIN input_holder h ON h.id = i.holder_id;
INSERT INTO value (resource_id, property_id, uri) SELECT 2 * id + 1, 10, uri FROM input_agent WHERE uri IS NOT NULL;
INSERT INTO value (resource_id, property_id, value_resource_id)
SELECT 2 * letter_id, IIF(is_sender, 2, 77), 2 * person_id + 1 FROM input_name;

CREATE INDEX resource_title ON resource (title);
CREATE INDEX value_resource ON value (resource_id);
CREATE INDEX value_property ON value (property_id);
CREATE INDEX value_value_resource ON value (value_resource_id);
CREATE INDEX value_value ON value (value);
CREATE INDEX value_uri ON value (uri);
ANALYZE main;
