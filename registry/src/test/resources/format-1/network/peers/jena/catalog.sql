CREATE TABLE brief (betreff TEXT, jahr INTEGER, absender TEXT, bestand TEXT);
CREATE INDEX brief_absender ON brief (absender);
INSERT INTO brief VALUES
  ('On the botanical garden', 1794, 'Goethe, Johann Wolfgang von', 'Jena Faculty Records'),
  ('On a history lecture', 1789, 'Schiller, Friedrich', 'Jena Faculty Records');
