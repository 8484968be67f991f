tables: [person, repository, letter]
