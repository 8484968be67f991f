tables: [manuscript]
