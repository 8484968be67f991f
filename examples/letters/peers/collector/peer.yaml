# Only the view is published, so other members cannot read the private notes.
tables: []
views:
  autograph: SELECT inventory_number, dated, writer, writer_gnd FROM acquisition
types: {autograph.dated: date}
null_values: {autograph.writer_gnd: [unknown]}
# A letter has a row for each writer.
records: {autograph: inventory_number}
