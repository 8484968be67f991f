-- resource_class: 1 Letter, 2 Person. property: 2 creator, 7 date, 10 identifier, 72 owner, 77 recipient
INSERT INTO omeka.resource (id, resource_class_id, title)
SELECT MAKE_KEY('letter', b.biblionumber), 1, b.title
FROM koha.biblio b JOIN koha.items i ON i.biblionumber = b.biblionumber WHERE i.itype = 'LETTER'
UNION SELECT MAKE_KEY('person', n.*), 2, n.name FROM koha.marc_name n;

INSERT INTO omeka.value (resource_id, property_id, value)
SELECT MAKE_KEY('letter', i.biblionumber), 10, i.itemcallnumber FROM koha.items i
UNION SELECT MAKE_KEY('letter', i.biblionumber), 72, b.branchname
FROM koha.items i JOIN koha.branches b ON b.branchcode = i.homebranch
UNION SELECT MAKE_KEY('letter', d.biblionumber), 7, d.expression FROM koha.marc_date d;

INSERT INTO omeka.value (resource_id, property_id, uri)
SELECT MAKE_KEY('person', n.*), 10, n.uri FROM koha.marc_name n;

INSERT INTO omeka.value (resource_id, property_id, value_resource_id)
SELECT MAKE_KEY('letter', n.biblionumber), CASE n.relator WHEN 'aut' THEN 2 WHEN 'rcp' THEN 77 END, MAKE_KEY('person', n.*)
FROM koha.marc_name n;
