tables: [document, creator]
