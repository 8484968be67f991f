full_name: Omeka Example Collection
tables: all
code_tables: [property, resource_class]
defaults: {resource.is_public: true}
records: {value: resource_id}
links: {resource: "https://omeka.example.org/item/{id}"}
searches:
  - title: Letters by sender
    sql: >-
      SELECT d.value AS date, r.title, p.title AS sender FROM resource r
      JOIN value c ON c.resource_id = r.id AND c.property_id = 2 JOIN resource p ON p.id = c.value_resource_id
      LEFT JOIN value d ON d.resource_id = r.id AND d.property_id = 7
      WHERE r.is_public AND MATCH(p.title, ?) ORDER BY 1 LIMIT 5000
    parameters: ["Name, in any order: georg lichtenberg"]
    counts: {table: r, year: "CAST(SUBSTR(d.value, 1, 4) AS INTEGER)", noun: letter}
  - title: Letters by date
    sql: >-
      SELECT d.value AS date, r.title FROM resource r JOIN value d ON d.resource_id = r.id AND d.property_id = 7
      WHERE r.is_public AND OVERLAPS(d.value, ?) ORDER BY 1 LIMIT 5000
    parameters: ["Date or period: 1793, 1793-06 or 1792/1794"]
    counts: {table: r, year: "CAST(SUBSTR(d.value, 1, 4) AS INTEGER)", noun: letter}
