tables: all
records: {items: biblionumber, marc_name: biblionumber, marc_date: biblionumber}
links: {biblio: "https://koha.example.org/cgi-bin/koha/opac-detail.pl?biblionumber={biblionumber}"}
searches:
  - title: Letters by sender
    sql: >-
      SELECT d.date_from AS date, b.title, n.name AS sender FROM biblio b
      JOIN marc_name n ON n.biblionumber = b.biblionumber AND n.relator = 'aut'
      LEFT JOIN marc_date d ON d.biblionumber = b.biblionumber
      WHERE MATCH(n.name, ?) ORDER BY 1 LIMIT 5000
    parameters: ["Name, in any order: georg lichtenberg"]
    counts: {table: b, year: "CAST(SUBSTR(d.date_from, 1, 4) AS INTEGER)", noun: letter}
