full_name: Weimar Court Papers
tables: [person, repository, letter]
links: {letter: "https://weimar.example.org/letters/{id}"}
