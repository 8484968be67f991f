-- A flat table becomes three, linked by keys.
INSERT INTO weimar.letter (id, subject, year, sender_id, repository_id)
SELECT MAKE_KEY('letter', l.*), l.betreff, l.jahr, MAKE_KEY('person', l.absender), MAKE_KEY('repository', l.bestand)
FROM jena.brief l;

INSERT INTO weimar.person (id, name)
SELECT MAKE_KEY('person', l.absender), l.absender FROM jena.brief l;

INSERT INTO weimar.repository (id, name)
SELECT MAKE_KEY('repository', l.bestand), l.bestand FROM jena.brief l;
