-- term: 111 creation, 160 published, 161 name access point, 242 item
-- enumeration_value: 1 item, 5 creator, 6 subject
INSERT INTO aspace.archival_object (id, repo_id, component_id, title, level_id)
SELECT MAKE_KEY('letter', io.id), MAKE_KEY('holder', io.repository_id), io.identifier, t.title, 1
FROM atom.information_object io JOIN atom.information_object_i18n t ON t.id = io.id AND t.culture = 'en'
WHERE io.level_of_description_id = 242 AND io.status_id = 160;

INSERT INTO aspace.repository (id, name)
SELECT MAKE_KEY('holder', io.repository_id), n.authorized_form_of_name
FROM atom.information_object io JOIN atom.actor_i18n n ON n.id = io.repository_id AND n.culture = 'en';

INSERT INTO aspace.date (archival_object_id, expression, begin, "end")
SELECT MAKE_KEY('letter', e.object_id), t.date, e.start_date, e.end_date
FROM atom.event e JOIN atom.event_i18n t ON t.id = e.id AND t.culture = 'en' WHERE e.type_id = 111;

INSERT INTO aspace.linked_agents_rlshp (archival_object_id, agent_person_id, role_id)
SELECT MAKE_KEY('letter', e.object_id), MAKE_KEY('person', e.actor_id), 5 FROM atom.event e WHERE e.type_id = 111
UNION SELECT MAKE_KEY('letter', r.subject_id), MAKE_KEY('person', r.object_id), 6 FROM atom.relation r WHERE r.type_id = 161;

INSERT INTO aspace.name_person (id, agent_person_id, sort_name)
SELECT MAKE_KEY('name', a.id), MAKE_KEY('person', a.id), n.authorized_form_of_name
FROM atom.actor a JOIN atom.actor_i18n n ON n.id = a.id AND n.culture = 'en';

INSERT INTO aspace.name_authority_id (name_person_id, authority_id)
SELECT MAKE_KEY('name', a.id), a.description_identifier FROM atom.actor a;
