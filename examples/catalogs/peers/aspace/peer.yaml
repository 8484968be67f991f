full_name: ArchivesSpace Example Archive
tables: all
types: {date.begin: period, date.end: period}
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
    counts: {table: o, year: YEAR(d.begin), noun: letter}
  - title: Letters by date
    sql: >-
      SELECT d.expression AS date, o.title FROM archival_object o JOIN date d ON d.archival_object_id = o.id
      WHERE o.publish = 1 AND OVERLAPS(d.expression, ?) ORDER BY 1 LIMIT 5000
    parameters: ["Date or period: 1793, 1793-06 or 1792/1794"]
    counts: {table: o, year: YEAR(d.begin), noun: letter}
