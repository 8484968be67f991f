full_name: Bonn Letter Archive
tables: [document, creator]
records: {creator: document_id}
links: {document: "https://bonn.example.org/letters/{id}"}
search_box: {public: true}
searches:
  - title: Letters by name
    sql: >-
      SELECT d.year, d.title, c.name AS author FROM document d
      JOIN creator c ON c.document_id = d.id WHERE MATCH(c.name, ?) ORDER BY d.year LIMIT 5000
    parameters: ["Name, in any order: wolfgang goethe"]
    counts: {table: d, year: d.year, noun: letter}
  - title: Letters by a person
    sql: >-
      SELECT d.year, d.title, d.institution FROM document d
      JOIN creator c ON c.document_id = d.id WHERE c.name = ? ORDER BY d.year
    parameters: ["Name, as in: Goethe, Johann Wolfgang von"]
  - title: Letters by the start of a name
    sql: >-
      SELECT d.year, d.title, c.name AS author, d.institution FROM document d
      JOIN creator c ON c.document_id = d.id WHERE c.name ILIKE ? || '%' ORDER BY d.year
    parameters: ["Start of the name, as in: goethe"]
    public: true
  - title: Letters of a period
    sql: >-
      SELECT d.year, d.title, c.name AS author, d.institution FROM document d
      LEFT JOIN creator c ON c.document_id = d.id WHERE OVERLAPS(d.year, PERIOD(?, ?)) ORDER BY d.year
    parameters: [From year, To year]
  - title: All authors
    sql: SELECT name FROM creator ORDER BY name
