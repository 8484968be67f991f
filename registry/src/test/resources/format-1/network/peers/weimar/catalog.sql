CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE repository (id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE letter (
  id INTEGER PRIMARY KEY, subject TEXT, year INTEGER,
  sender_id INTEGER REFERENCES person (id), repository_id INTEGER REFERENCES repository (id));
CREATE INDEX person_name ON person (name);
CREATE INDEX letter_sender ON letter (sender_id);
INSERT INTO person VALUES (1, 'Herder, Johann Gottfried'), (2, 'Goethe, Johann Wolfgang von');
INSERT INTO repository VALUES (1, 'Weimar Court Papers');
INSERT INTO letter VALUES (1, 'On the theatre budget', 1791, 2, 1), (2, 'On folk songs', 1778, 1, 1);
