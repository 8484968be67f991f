-- A flat table becomes two and their link table.
INSERT INTO leipzig.item (id, title, year, owner)
SELECT MAKE_KEY('item', c.*), c.title, c.year, c.owner FROM dresden.correspondence c;

INSERT INTO leipzig.agent (id, name)
SELECT MAKE_KEY('agent', c.name), c.name FROM dresden.correspondence c;

INSERT INTO leipzig.item_agent (item_id, agent_id, role)
SELECT MAKE_KEY('item', c.*), MAKE_KEY('agent', c.name), 'author'
FROM dresden.correspondence c;
