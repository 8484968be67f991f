full_name: Jena Faculty Records
tables: [brief]
searches:
  - title: Briefe einer Person
    sql: SELECT jahr, betreff, bestand FROM brief WHERE absender = ? ORDER BY jahr
    parameters: [Absender]
