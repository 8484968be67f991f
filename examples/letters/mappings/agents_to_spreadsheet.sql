INSERT INTO spreadsheet.correspondence
  (signature, written, author, author_uri, recipient, recipient_uri, institution)
SELECT i.identifier, CAST(i.created AS TEXT),
  FORMAT_TEXT('{}, {}', s.family_name, s.given_name),
  'https://d-nb.info/gnd/' || PARSE_TEXT('http://d-nb.info/gnd/{}', s.uri, 1),
  FORMAT_TEXT('{}, {}', a.family_name, a.given_name),
  'https://d-nb.info/gnd/' || PARSE_TEXT('http://d-nb.info/gnd/{}', a.uri, 1),
  i.owner
FROM agents.item i
LEFT JOIN agents.item_agent wrote ON wrote.item_id = i.id AND wrote.relator = 'aut'
LEFT JOIN agents.agent s ON s.id = wrote.agent_id
LEFT JOIN agents.item_agent received ON received.item_id = i.id AND received.relator = 'rcp'
LEFT JOIN agents.agent a ON a.id = received.agent_id;
