tables: [brief, beteiligte]
records: {beteiligte: signatur}
# The shelfmark is a natural key, and the foreign key on beteiligte follows it.
shared: [brief.signatur]
