INSERT INTO bonn.document (id, title, year, institution)
SELECT MAKE_KEY('letter', l.id), l.subject, l.year, r.name
FROM weimar.letter l LEFT JOIN weimar.repository r ON r.id = l.repository_id;

INSERT INTO bonn.creator (document_id, name)
SELECT MAKE_KEY('letter', l.id), p.name
FROM weimar.letter l JOIN weimar.person p ON p.id = l.sender_id;
