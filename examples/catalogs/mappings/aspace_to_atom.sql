-- term: 111 creation, 161 name access point, 242 item
INSERT INTO atom.information_object (id, identifier, repository_id, level_of_description_id)
SELECT MAKE_KEY('letter', o.id), o.component_id, MAKE_KEY('holder', o.repo_id), 242
FROM aspace.archival_object o JOIN aspace.enumeration_value level ON level.id = o.level_id
WHERE level.value = 'item' AND o.publish = 1 AND o.suppressed = 0;

INSERT INTO atom.information_object_i18n (id, title)
SELECT MAKE_KEY('letter', o.id), o.title FROM aspace.archival_object o WHERE o.publish = 1 AND o.suppressed = 0;

INSERT INTO atom.actor_i18n (id, authorized_form_of_name)
SELECT MAKE_KEY('holder', r.id), r.name FROM aspace.repository r
UNION SELECT MAKE_KEY('person', n.agent_person_id), n.sort_name FROM aspace.name_person n WHERE n.authorized = 1;

INSERT INTO atom.actor (id, description_identifier)
SELECT MAKE_KEY('person', n.agent_person_id), a.authority_id
FROM aspace.name_person n LEFT JOIN aspace.name_authority_id a ON a.name_person_id = n.id WHERE n.authorized = 1;

INSERT INTO atom.event (id, object_id, start_date, end_date, type_id)
SELECT MAKE_KEY('date', d.id), MAKE_KEY('letter', d.archival_object_id), d.begin, d."end", 111 FROM aspace.date d;

INSERT INTO atom.event_i18n (id, date)
SELECT MAKE_KEY('date', d.id), d.expression FROM aspace.date d;

INSERT INTO atom.event (object_id, actor_id, type_id)
SELECT MAKE_KEY('letter', l.archival_object_id), MAKE_KEY('person', l.agent_person_id), 111
FROM aspace.linked_agents_rlshp l JOIN aspace.enumeration_value role ON role.id = l.role_id WHERE role.value = 'creator';

INSERT INTO atom.relation (subject_id, object_id, type_id)
SELECT MAKE_KEY('letter', l.archival_object_id), MAKE_KEY('person', l.agent_person_id), 161
FROM aspace.linked_agents_rlshp l JOIN aspace.enumeration_value role ON role.id = l.role_id WHERE role.value = 'subject';
