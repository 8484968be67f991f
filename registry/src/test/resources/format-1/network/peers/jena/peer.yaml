tables: [brief]
