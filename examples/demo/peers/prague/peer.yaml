full_name: Prague Mineral Cabinet
tables: [rukopis]
