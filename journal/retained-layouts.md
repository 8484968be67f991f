# Rows keep passing through a changed layout

## Problem

A stress run renamed one column at one member. Every answer then listed all members as `layout_changed`, although nearly all rows arrived.
A broken mapping had no rules, so the planner had to list all that lies behind it, and with two-way links that is everyone. Among 800 members, some mapping will always be broken.

## Options

| Option | Why not |
| --- | --- |
| List only the member | False: rows can cross it and [return in another form](coverage-cost.md#peers-behind-a-broken-mapping), and those behind a hub are really lost. |
| Hold the member's whole old layout until all its mappings are repaired | Its own rows would vanish from every query, also where no broken rule matters. One neighbour that never repairs would undo all other repairs. |
| One layout with the old and the new columns | `SELECT *` changes its meaning, and the member's database has neither that layout nor its fingerprint. A repaired mapping writes the new column while a broken one reads the old, so cells are lost silently. |
| Infer the rename from the column's position | A guess. A dropped and an added column look the same, and would give wrong rows. |
| **Keep the old layout as links without rows** | Chosen. None of the others was built. |

`RetainedLinks` adds departed peers and copies of mappings to the graph that queries get. The search, the reference evaluator, the chase and the tracer did not change. Only `PlanGaps` knows
that a broken mapping can have a retained end. The added names have a suffix, which the writers of answers remove.

- **Two links for each old layout.** With one, two repaired mappings would still meet there with their old texts, and an edit would not take effect.
- **Earlier texts.** The first design used only current texts. But the member owns the mappings into it and repairs them first, and that alone hid everyone again. So the text from before the change
  feeds a mapping that is still broken. Such an answer lists the member, and is never `complete`. A deletion or a suspension ends that text for good.
- **Code rows.** A link has only those that the member still publishes, by the code of [earlier versions](bugs/code-rows-stay-in-earlier-versions.md). Taking the current rows would give renumbered codes the wrong labels.
- **Checks.** The old rules are in force, so a save is checked a second time on the graph with the links. The alternative, to accept it and take the old rules out of force, would let one edit hide everyone.
  That about doubles the checks of a save while any mapping is broken; this was not timed. Changes of defaults and code rows are checked without the links, as are the saves of an earlier release.

## History

Storing the old layouts in the notice of each broken mapping would repeat a hub's layout for each link, and exceed the 2 MiB of a change. Holding back the oldest version would make the history unbounded.
Instead `HistoryCompactor` keeps the few revisions that a broken mapping needs. No format changes. They are bounded by the number of broken mappings, and count for no member's quota.
A voter of the previous release still drops them. If 12 MiB of history are replaced during an upgrade, coordinators can therefore differ in whether rows pass; both answers are `partial` and sound.

## Results

30 generated members on a shared machine, 10 queries a second for 8 s after each rename. One run each, at a load average near 60. No answer was wrong.

| Renamed at | Build | Covered; `layout_changed` in one answer | Answers that list a healthy member | 503 |
| --- | --- | --- | --- | --- |
| The hub, 13 links | 597893b4 | 0; 30 | 75 of 75 | 0 |
| | Now | 28; 1 | 0 of 63 | 0 |
| A member with 4 links | 597893b4 | 0; 30 | 67 of 68 | 0 |
| | Now | 28; 1 | 0 of 83 | 0 |

The first build parsed each broken mapping four times for its links. At a load average over 100, the coordinators then needed about 3 s for the version after the hub's rename, and 12 of 54 and 17 of 82 queries got 503.
It now parses it once, and the slowest answers took 0.7 s. The load had fallen too, so the two causes are not told apart. No network of over 36 members was tried.

`RetainedLayoutTest` renames and repairs at random in six members, and compares each asker's rows with the first version's and with the reference evaluator. 60 seeds passed.
It found the remaining gap: if both ends of a mapping have changed and it is repaired, no text fits one old and one new layout. Continuing in the neighbour's old layout would need the history of the neighbour's neighbours, and was not built.

## Later

Binding a current text to an earlier layout gave wrong rows, and "Earlier texts" ignored edits. Both were [replaced](bugs/earlier-layout-gets-later-text.md), which also closed that gap.
