tables: all
code_tables: [enumeration_value]
defaults: {archival_object.publish: 1, archival_object.suppressed: 0, name_person.authorized: 1}
records: {date: archival_object_id, linked_agents_rlshp: archival_object_id}
links: {archival_object: "https://aspace.example.org/archival_objects/{id}"}
searches:
  - title: Letters by sender
    sql: >-
      SELECT d.begin AS date, o.title, n.sort_name AS sender FROM archival_object o
      JOIN linked_agents_rlshp l ON l.archival_object_id = o.id AND l.role_id = 5
      JOIN name_person n ON n.agent_person_id = l.agent_person_id
      LEFT JOIN date d ON d.archival_object_id = o.id
      WHERE o.publish = 1 AND MATCH(n.sort_name, ?) ORDER BY 1 LIMIT 5000
    parameters: ["Name, in any order: georg lichtenberg"]
    counts: {table: o, year: "CAST(SUBSTR(d.begin, 1, 4) AS INTEGER)", noun: letter}
