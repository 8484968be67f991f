full_name: Dresden Gallery Files
tables: []
# Not every name has two parts, and a mapping cannot test for NULL. So the view adds the whole name.
views:
  correspondence: >-
    SELECT title, year, last_name, first_name, owner,
      COALESCE(last_name || ', ' || NULLIF(first_name, ''), last_name, first_name) AS name
    FROM correspondence
types: {correspondence.name: text}
shared: [correspondence.year]
