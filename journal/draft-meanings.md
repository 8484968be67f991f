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

## Link tables and attribute-value tables

A draft left `sender` empty if the source kept it behind `item_agent`, and copied all values of an attribute-value table into any column with a similar name.

A rule for each pair of designs would have been 25 cases. Instead both layouts are read into one form, the `ValueGroup`: the columns of one property of a record, with their topic
(sender, date) and the joins and the code that lead to them. `GroupDrafter` pairs groups by topic, and reads or writes either kind. It replaces the special case for a flat table's
`sender` and `addressee`. The label of a code comes from its code table or from the distinct stored values, and is read like a column name. A written role is the target's own code where one has that
meaning. A name is split or joined as `Surname, Forename`. All of it is marked as a guess.

`DraftBenchmark` counts the pairs as above. It also evaluates both mappings on the source's rows, and counts the distinct cells with their role or attribute, so a wrong role or spelling is a miss.
Each cell of the table has the right ones, and in parentheses all drafted ones. The generated networks have 100 members, of whose mappings 200 were drawn.

| Network | Pairs | Before | After | Cells | Before | After |
| --- | --- | --- | --- | --- | --- | --- |
| `examples/letters`; tuned on | 104 | 33 (33) | 58 (58) | 31,166 | 14,429 (15,619) | 18,365 (20,100) |
| `examples/catalogs`; tuned on | 68 | 22 (22) | 26 (36) | 329 | 79 (109) | 95 (171) |
| `irregular`, seed 12; tuned on | 2,386 | 1,149 (4,853) | 1,539 (5,316) | 66,018 | 32,906 (69,767) | 43,055 (85,788) |
| `varied`, seed 47; held out | 1,769 | 796 (7,100) | 1,066 (7,445) | 97,376 | 41,582 (124,829) | 54,769 (145,052) |

The generator, layouts and mappings of `varied` were not read, and it was scored once. There the right pairs rose from 45% to 60% of the expected ones. The drafted pairs grew by 345 and the right ones by 270,
so most of its wrong pairs are older. The checks of a save refused none of the drafts, each alone between its two members.

| First version | Correction |
| --- | --- |
| A rule for each row of a code table, although ArchivesSpace keeps all vocabularies in one | The source gets rules only for the codes that its rows use. |
| Records were paired with `authority_record`, which also has a date and an authority id | Only a table whose name has no other meaning is paired by its topics. |
| Koha's `items` counted as a link to the holder | A table with further values is a link only to persons. |

The real catalogs gain least. Their wrong pairs take `primary_name` for the whole name, and take Omeka's creator for a text although it is another resource.

Not done: codes without a label (MARC's tag 100, or a lookup table that is no code table), writing a detail table with a natural foreign key, code lists, prefixes of authority ids,
and meanings declared in `peer.yaml`.
