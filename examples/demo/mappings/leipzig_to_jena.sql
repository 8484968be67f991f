-- Of the roles in the link table, only the author is a sender. LEFT JOIN keeps a letter without one.
INSERT INTO jena.brief (betreff, jahr, absender, bestand)
SELECT i.title, i.year, a.name, i.owner
FROM leipzig.item i
LEFT JOIN leipzig.item_agent ia ON ia.item_id = i.id AND ia.role = 'author'
LEFT JOIN leipzig.agent a ON a.id = ia.agent_id;
