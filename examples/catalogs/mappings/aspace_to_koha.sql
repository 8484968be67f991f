INSERT INTO koha.biblio (biblionumber, title, author, copyrightdate)
SELECT MAKE_KEY('letter', o.id), o.title, n.sort_name, YEAR(d.begin)
FROM aspace.archival_object o
LEFT JOIN aspace.linked_agents_rlshp l ON l.archival_object_id = o.id AND l.role_id = 5 -- creator
LEFT JOIN aspace.name_person n ON n.agent_person_id = l.agent_person_id AND n.authorized = 1
LEFT JOIN aspace.date d ON d.archival_object_id = o.id
WHERE o.publish = 1 AND o.suppressed = 0;

INSERT INTO koha.items (biblionumber, homebranch, itemcallnumber, itype)
SELECT MAKE_KEY('letter', o.id), MAKE_KEY('holder', o.repo_id), o.component_id, 'LETTER'
FROM aspace.archival_object o JOIN aspace.enumeration_value level ON level.id = o.level_id
WHERE level.value = 'item' AND o.publish = 1 AND o.suppressed = 0;

INSERT INTO koha.branches (branchcode, branchname)
SELECT MAKE_KEY('holder', r.id), r.name FROM aspace.repository r;

INSERT INTO koha.marc_date (biblionumber, expression, date_from, date_to)
SELECT MAKE_KEY('letter', d.archival_object_id), d.expression, d.begin, d."end" FROM aspace.date d;

INSERT INTO koha.marc_name (biblionumber, name, uri, relator)
SELECT MAKE_KEY('letter', l.archival_object_id), n.sort_name, a.authority_id,
  CASE role.value WHEN 'creator' THEN 'aut' WHEN 'subject' THEN 'rcp' END
FROM aspace.linked_agents_rlshp l JOIN aspace.enumeration_value role ON role.id = l.role_id
JOIN aspace.name_person n ON n.agent_person_id = l.agent_person_id AND n.authorized = 1
LEFT JOIN aspace.name_authority_id a ON a.name_person_id = n.id;
