full_name: Marbach Estate Papers
tables: [manuscript]
