-- resource_class: 1 Letter. property: 2 creator, 7 date, 10 identifier, 72 owner, 77 recipient
INSERT INTO koha.biblio (biblionumber, title, author, copyrightdate)
SELECT MAKE_KEY('letter', r.id), r.title, p.title, CAST(SUBSTR(d.value, 1, 4) AS integer)
FROM omeka.resource r
LEFT JOIN omeka.value c ON c.resource_id = r.id AND c.property_id = 2
LEFT JOIN omeka.resource p ON p.id = c.value_resource_id
LEFT JOIN omeka.value d ON d.resource_id = r.id AND d.property_id = 7
WHERE r.resource_class_id = 1 AND r.is_public;

INSERT INTO koha.items (biblionumber, homebranch, itemcallnumber, itype)
SELECT MAKE_KEY('letter', r.id), MAKE_KEY('holder', o.id), i.value, 'LETTER'
FROM omeka.resource r
LEFT JOIN omeka.value i ON i.resource_id = r.id AND i.property_id = 10
LEFT JOIN omeka.value o ON o.resource_id = r.id AND o.property_id = 72
WHERE r.resource_class_id = 1 AND r.is_public;

INSERT INTO koha.branches (branchcode, branchname)
SELECT MAKE_KEY('holder', o.id), o.value FROM omeka.value o WHERE o.property_id = 72;

-- A date is 1793-07-23, 1793/1794, /1794 or 1793/.. with an open end.
INSERT INTO koha.marc_date (biblionumber, expression, date_from, date_to)
SELECT MAKE_KEY('letter', d.resource_id), d.value, CAST(SPLIT_PART(d.value, '/', 1) AS PERIOD), CAST(SPLIT_PART(d.value, '/', 2) AS PERIOD)
FROM omeka.value d WHERE d.property_id = 7;

INSERT INTO koha.marc_name (biblionumber, name, uri, relator)
SELECT MAKE_KEY('letter', v.resource_id), p.title, i.uri,
  CASE property.local_name WHEN 'creator' THEN 'aut' WHEN 'recipient' THEN 'rcp' END
FROM omeka.value v JOIN omeka.property ON property.id = v.property_id
JOIN omeka.resource p ON p.id = v.value_resource_id
LEFT JOIN omeka.value i ON i.resource_id = p.id AND i.property_id = 10;
