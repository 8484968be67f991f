-- term: 111 creation, 160 published, 161 name access point, 242 item
-- resource_class: 1 Letter, 2 Person. property: 2 creator, 7 date, 10 identifier, 72 owner, 77 recipient
INSERT INTO omeka.resource (id, resource_class_id, title)
SELECT MAKE_KEY('letter', io.id), 1, t.title
FROM atom.information_object io JOIN atom.information_object_i18n t ON t.id = io.id AND t.culture = 'en'
WHERE io.level_of_description_id = 242 AND io.status_id = 160
UNION SELECT MAKE_KEY('person', a.id), 2, n.authorized_form_of_name
FROM atom.actor a JOIN atom.actor_i18n n ON n.id = a.id AND n.culture = 'en';

INSERT INTO omeka.value (resource_id, property_id, value)
SELECT MAKE_KEY('letter', io.id), 10, io.identifier FROM atom.information_object io
UNION SELECT MAKE_KEY('letter', io.id), 72, n.authorized_form_of_name
FROM atom.information_object io JOIN atom.actor_i18n n ON n.id = io.repository_id AND n.culture = 'en'
UNION SELECT MAKE_KEY('letter', e.object_id), 7, t.date
FROM atom.event e JOIN atom.event_i18n t ON t.id = e.id AND t.culture = 'en' WHERE e.type_id = 111;

INSERT INTO omeka.value (resource_id, property_id, uri)
SELECT MAKE_KEY('person', a.id), 10, a.description_identifier FROM atom.actor a;

INSERT INTO omeka.value (resource_id, property_id, value_resource_id)
SELECT MAKE_KEY('letter', e.object_id), 2, MAKE_KEY('person', e.actor_id) FROM atom.event e WHERE e.type_id = 111
UNION SELECT MAKE_KEY('letter', r.subject_id), 77, MAKE_KEY('person', r.object_id) FROM atom.relation r WHERE r.type_id = 161;
