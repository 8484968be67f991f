# Drafts from meanings

`mapping draft` paired only equal names, and so filled no value column between real layouts.

A name now maps to a set of meanings, from a word list in six languages with compounds (`Entstehungszeitraum`, `senderplaceid`). Columns with equal sets are paired, and
the line says that it is a guess. A column's type, its table's name and 100 sample rows add meanings. A value can also come from a detail table, and a flat table's
`sender` and `addressee` each get a rule into a table of persons. `--save` refuses a draft with a guess.

A pair is a source column that feeds a target column in a network's own mapping. The table counts right pairs, and in parentheses all drafted ones.

| Network | Mappings | Pairs | Equal names | With meanings | With samples too |
| --- | --- | --- | --- | --- | --- |
| Two real spreadsheets and EAD; tuned on | 3 | 33 | 2 (2) | 25 (26) | 25 (26) |
| `examples/catalogs`; tuned on | 8 | 68 | 0 (0) | 21 (21) | 22 (22) |
| `examples/letters`; held out | 14 | 104 | 0 (0) | 33 (33) | 33 (33) |
| `irregular`, 200 members; held out | 759 | 9,194 | 1,340 (9,342) | 4,517 (12,912) | 4,562 (12,997) |

The held-out mappings were not read, and were scored once. The author of the word list had read the search box's list, which was written with the examples at hand.
In `irregular`, 88% of the added pairs are right, and mappings without any right pair fell from 290 to 3. The most frequent of its older wrong pairs copy administrative tables of equal names, which its mappings leave out.
Five of the 14 drafts of `examples/letters` still have no right pair.

Samples were expected to matter more. They add 1%: most columns with dates or URIs say so in their names.

Not done: persons behind a link table, attribute-value tables, code lists, name formats, and meanings declared in `peer.yaml`.
