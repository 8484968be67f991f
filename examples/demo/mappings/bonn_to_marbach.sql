INSERT INTO marbach.manuscript (title, year, author, archive)
SELECT d.title, d.year, c.name, d.institution
FROM bonn.document d LEFT JOIN bonn.creator c ON c.document_id = d.id;
