full_name: AtoM Example Archive
tables: [actor, actor_i18n, event, event_i18n, information_object_i18n, relation, term, term_i18n]
views:
  # Resolves the inherited repository, which needs a range join, and adds the publication status.
  information_object: >-
    SELECT io.id, io.identifier, io.level_of_description_id, fonds.repository_id, s.status_id
    FROM information_object io JOIN status s ON s.object_id = io.id
    LEFT JOIN information_object fonds ON fonds.repository_id IS NOT NULL AND fonds.lft <= io.lft AND fonds.rgt >= io.rgt
# 1792-06-00 is not a date, and would be NULL.
types: {event.start_date: period, event.end_date: period}
primary_keys: {information_object: id}
references:
  information_object.level_of_description_id: term.id
  information_object.status_id: term.id
  information_object.repository_id: actor.id
  information_object_i18n.id: information_object.id
  event.type_id: term.id
  event.object_id: information_object.id
  event.actor_id: actor.id
  event_i18n.id: event.id
  relation.subject_id: information_object.id
  relation.object_id: actor.id
code_tables: [term, term_i18n]
defaults: {information_object.status_id: 160, information_object_i18n.culture: en, actor_i18n.culture: en, event_i18n.culture: en}
records: {information_object_i18n: id, actor_i18n: id, event: object_id, event_i18n: id, relation: subject_id}
links: {information_object: "https://atom.example.org/informationobject/{id}"}
searches:
  - title: Letters by sender
    sql: >-
      SELECT d.start_date AS date, t.title, n.authorized_form_of_name AS sender FROM information_object io
      JOIN information_object_i18n t ON t.id = io.id
      JOIN event e ON e.object_id = io.id AND e.type_id = 111 JOIN actor_i18n n ON n.id = e.actor_id
      LEFT JOIN event d ON d.object_id = io.id AND d.type_id = 111
      WHERE io.status_id = 160 AND MATCH(n.authorized_form_of_name, ?) ORDER BY 1 LIMIT 5000
    parameters: ["Name, in any order: georg lichtenberg"]
    counts: {table: io, year: YEAR(d.start_date), noun: letter}
  - title: Letters by date
    sql: >-
      SELECT d.date, t.title FROM information_object io JOIN information_object_i18n t ON t.id = io.id
      JOIN event e ON e.object_id = io.id JOIN event_i18n d ON d.id = e.id
      WHERE io.status_id = 160 AND OVERLAPS(d.date, ?) ORDER BY 1 LIMIT 5000
    parameters: ["Date or period: 1793, 1793-06 or 1792/1794"]
    counts: {table: io, year: YEAR(e.start_date), noun: letter}
