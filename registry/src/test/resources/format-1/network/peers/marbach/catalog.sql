CREATE TABLE manuscript (title TEXT, year INTEGER, author TEXT, archive TEXT);
CREATE INDEX manuscript_author ON manuscript (author);
INSERT INTO manuscript VALUES ('On the ballads', 1797, 'Goethe, Johann Wolfgang von', 'Marbach Estate Papers');
