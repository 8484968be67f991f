tables: [correspondence]
# A letter has a row for each pair of an author and a recipient.
records: {correspondence: signature}
