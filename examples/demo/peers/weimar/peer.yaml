tables: [person, repository, letter]
links: {letter: "https://weimar.example.org/letters/{id}"}
