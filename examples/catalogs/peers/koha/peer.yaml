full_name: Koha Example Library
tables: all
types: {marc_date.date_from: period, marc_date.date_to: period}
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
    counts: {table: b, year: YEAR(d.date_from), noun: letter}
  - title: Letters by date
    sql: >-
      SELECT d.expression AS date, b.title FROM biblio b JOIN marc_date d ON d.biblionumber = b.biblionumber
      WHERE OVERLAPS(d.expression, ?) ORDER BY 1 LIMIT 5000
    parameters: ["Date or period: 1793, 1793-06 or 1792/1794"]
    counts: {table: b, year: YEAR(d.date_from), noun: letter}
