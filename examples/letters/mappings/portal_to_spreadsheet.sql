INSERT INTO spreadsheet.correspondence
  (signature, written, author, author_uri, recipient, recipient_uri, institution)
SELECT l.reference, CAST(l.sent AS TEXT), s.name, 'https://d-nb.info/gnd/' || s.gnd,
  a.name, 'https://d-nb.info/gnd/' || a.gnd, r.name
FROM portal.letter l
LEFT JOIN portal.person s ON s.id = l.sender_id
LEFT JOIN portal.person a ON a.id = l.addressee_id
LEFT JOIN portal.repository r ON r.id = l.repository_id;
