tables: [actor, actor_i18n, event_i18n, information_object_i18n, relation, term, term_i18n]
views:
  # Resolves the inherited repository, which needs a range join, and adds the publication status.
  information_object: >-
    SELECT io.id, io.identifier, io.level_of_description_id, fonds.repository_id, s.status_id
    FROM information_object io JOIN status s ON s.object_id = io.id
    LEFT JOIN information_object fonds ON fonds.repository_id IS NOT NULL AND fonds.lft <= io.lft AND fonds.rgt >= io.rgt
  # Writes 1792-06-00, which is not a date and would be NULL, as the text 1792-06.
  event: >-
    SELECT id, type_id, object_id, actor_id,
    REPLACE(start_date, '-00', '') AS start_date, REPLACE(end_date, '-00', '') AS end_date FROM event
types: {event.start_date: text, event.end_date: text}
primary_keys: {information_object: id, event: id}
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
