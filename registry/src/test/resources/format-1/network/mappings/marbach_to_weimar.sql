-- Closes the cycle weimar, bonn, marbach, weimar.
INSERT INTO weimar.letter (id, subject, year, sender_id, repository_id)
SELECT MAKE_KEY('letter', l.*), l.title, l.year, MAKE_KEY('person', l.author), MAKE_KEY('repository', l.archive)
FROM marbach.manuscript l;

INSERT INTO weimar.person (id, name)
SELECT MAKE_KEY('person', l.author), l.author FROM marbach.manuscript l;

INSERT INTO weimar.repository (id, name)
SELECT MAKE_KEY('repository', l.archive), l.archive FROM marbach.manuscript l;
