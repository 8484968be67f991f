tables: [repository, person, letter]
# A letter has a row for each pair of a sender and an addressee.
records: {letter: reference}
searches:
  - title: Letters by a person
    sql: >-
      SELECT l.sent, l.reference, r.name AS institution FROM letter l
      JOIN person p ON p.id = l.sender_id LEFT JOIN repository r ON r.id = l.repository_id
      WHERE p.name = ? ORDER BY l.sent
    parameters: ["Name, as in: Forster, Georg"]
