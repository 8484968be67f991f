-- enumeration_value: 1 item, 5 creator, 6 subject
INSERT INTO aspace.archival_object (id, repo_id, component_id, title, level_id)
SELECT MAKE_KEY('letter', b.biblionumber), MAKE_KEY('holder', i.homebranch), i.itemcallnumber, b.title, 1
FROM koha.biblio b JOIN koha.items i ON i.biblionumber = b.biblionumber WHERE i.itype = 'LETTER';

INSERT INTO aspace.repository (id, name)
SELECT MAKE_KEY('holder', b.branchcode), b.branchname FROM koha.branches b;

INSERT INTO aspace.date (archival_object_id, expression, begin, "end")
SELECT MAKE_KEY('letter', d.biblionumber), d.expression, d.date_from, d.date_to FROM koha.marc_date d;

INSERT INTO aspace.linked_agents_rlshp (archival_object_id, agent_person_id, role_id)
SELECT MAKE_KEY('letter', n.biblionumber), MAKE_KEY('person', n.*), CASE n.relator WHEN 'aut' THEN 5 WHEN 'rcp' THEN 6 END
FROM koha.marc_name n;

INSERT INTO aspace.name_person (id, agent_person_id, sort_name)
SELECT MAKE_KEY('name', n.*), MAKE_KEY('person', n.*), n.name FROM koha.marc_name n;

INSERT INTO aspace.name_authority_id (name_person_id, authority_id)
SELECT MAKE_KEY('name', n.*), n.uri FROM koha.marc_name n;
