-- resource_class: 1 Letter, 2 Person. property: 2 creator, 7 date, 10 identifier, 72 owner, 77 recipient
-- term: 111 creation, 161 name access point, 242 item
INSERT INTO atom.information_object (id, identifier, repository_id, level_of_description_id)
SELECT MAKE_KEY('resource', r.id), i.value, MAKE_KEY('holder', o.id), 242
FROM omeka.resource r
LEFT JOIN omeka.value i ON i.resource_id = r.id AND i.property_id = 10
LEFT JOIN omeka.value o ON o.resource_id = r.id AND o.property_id = 72
WHERE r.resource_class_id = 1 AND r.is_public;

INSERT INTO atom.information_object_i18n (id, title)
SELECT MAKE_KEY('resource', r.id), r.title FROM omeka.resource r WHERE r.resource_class_id = 1 AND r.is_public;

INSERT INTO atom.actor_i18n (id, authorized_form_of_name)
SELECT MAKE_KEY('holder', o.id), o.value FROM omeka.value o WHERE o.property_id = 72
UNION SELECT MAKE_KEY('resource', r.id), r.title FROM omeka.resource r
WHERE r.resource_class_id = 2 AND r.is_public;

INSERT INTO atom.actor (id, description_identifier)
SELECT MAKE_KEY('resource', r.id), i.uri
FROM omeka.resource r LEFT JOIN omeka.value i ON i.resource_id = r.id AND i.property_id = 10
WHERE r.resource_class_id = 2 AND r.is_public;

-- A date is 1793-07-23, 1793/1794, /1794 or 1793/.. with an open end.
INSERT INTO atom.event (id, object_id, start_date, end_date, type_id)
SELECT MAKE_KEY('date', d.id), MAKE_KEY('resource', d.resource_id),
  CAST(SPLIT_PART(d.value, '/', 1) AS PERIOD), CAST(SPLIT_PART(d.value, '/', 2) AS PERIOD), 111
FROM omeka.value d WHERE d.property_id = 7;

INSERT INTO atom.event_i18n (id, date)
SELECT MAKE_KEY('date', d.id), d.value FROM omeka.value d WHERE d.property_id = 7;

INSERT INTO atom.event (object_id, actor_id, type_id)
SELECT MAKE_KEY('resource', v.resource_id), MAKE_KEY('resource', v.value_resource_id), 111 FROM omeka.value v WHERE v.property_id = 2;

INSERT INTO atom.relation (subject_id, object_id, type_id)
SELECT MAKE_KEY('resource', v.resource_id), MAKE_KEY('resource', v.value_resource_id), 161 FROM omeka.value v WHERE v.property_id = 77;
