# An earlier layout relayed rows that no mapping gives

- **Found by.** Models testing the operator's tools and the console.
- **Symptom.** While a hub had a broken mapping, a correct repair of another gave a suppressed or mistranslated row in a `complete` answer. An added filter was ignored, as were new code rows and defaults.
  Beside a network-scoped mapping, two renames stopped all queries and saves. A repair between two changed members hid the members behind them. `network reach` denied the columns that passed.
- **Cause.** `RetainedLinks` bound a mapping's current text to the earlier layout whenever its names fitted, and otherwise used the earlier text, whatever had been edited. The link kept the code rows and
  defaults of its version. The report of such earlier texts threw an exception for a network-scoped copy, and nothing caught it. `network reach` read the graph without links.
- **Fix.** A mapping stays connected to a link only if its text compiles to the same rules as the text of the link's version, once the earlier layouts of both ends carry the new names (`LayoutRenames`).
  Any other text is broken at the link. Added code rows apply to the link, and changed defaults, `peer_scoped` keys or kinds of table end it (`RetainedLayout`). Other changes of keys break the rules whose grouping they change, as before.
  No earlier text is used, so its report is gone. A failure while building links gives the graph without them. The history also keeps the layouts of a mapping that was already broken at the link's version.
- **Not chosen.** Pairing the only lost name with the only gained one. After `year` becomes `acquired` and `written` becomes `year`, that pairs `written` with `acquired`. Columns pair only at the same index.
  A column that is dropped, replaced at its index, and replaced by name in a mapping still counts as renamed: nothing tells the two apart.
- **Test.** `RetainedLayoutTest`. `eachRowFollowsFromTheCurrentMeaningOfEachMapping` draws renames, repairs, filters, swapped columns, scopes, code rows and defaults, and compares with `MeaningModel`. 30 seeds passed.
  It and five other tests there fail without the fix. `refusesAConflictWithTheLastIntactRulesOfABrokenMapping` now closes its cycle with a new mapping, because the edit that it made before ends the link.
- **Scripts.** `repaired_mapping_passes_suppressed_rows.py`, `repaired_mapping_reads_old_column.py`, `layout_change_stops_all_queries.py`, `upgrade_cannot_load_saved_graph.py`,
  `new_code_row_ignored_behind_changed_layout.py`, `edit_ignored_behind_changed_layout.py`, `link_hides_ignored_edit.py` and `reach_denies_rows_behind_changed_layout.py` exit with 0, with their variants. So does `column_rename_uncovers_network.py`.
- **Cost.** A new mapping, or an edit that is more than a rename, relays nothing through the earlier layout, so its answers are `partial` until the broken mapping is repaired. Each intact mapping at a link is parsed once more; this was not timed.
