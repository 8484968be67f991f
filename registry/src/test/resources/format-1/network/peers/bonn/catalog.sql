CREATE TABLE document (id INTEGER PRIMARY KEY, title TEXT, year INTEGER, institution TEXT);
CREATE TABLE creator (document_id INTEGER REFERENCES document (id), name TEXT);
CREATE INDEX creator_name ON creator (name);
INSERT INTO document VALUES
  (1, 'On a visit to the Rhine', 1815, 'Bonn Letter Archive'),
  (2, 'On a new play', 1799, 'Bonn Letter Archive');
INSERT INTO creator VALUES (1, 'Goethe, Johann Wolfgang von'), (2, 'Schiller, Friedrich');
