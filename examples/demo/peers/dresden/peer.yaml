full_name: Dresden Gallery Files
tables: [correspondence]
