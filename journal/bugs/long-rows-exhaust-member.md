# Long rows and many snapshots exhausted a member's heap

- **Found by.** A model testing large members.
- **Symptom.** The member exited at a count or sorted page over texts of a million characters, and at each publish of 40 tables with one row of 12 MB each. A mirror exited at its 29th copy, and again at each start.
- **Cause.** Each was bounded by a count instead of bytes.
  - `ClassCount` and `SortedPage` held 256 and 32 rows at once.
  - Each table's `TableLoader` kept buffers of the size of its longest row until the publish ended.
  - Each open snapshot kept its summary, of up to 16 MiB.
- **Fix.** `RowStream.readBatch` ends a batch at 1 MiB. A loader frees its buffers after each pass. `StoredSummaries` keeps the recently used summaries within an eighth of the heap, and the others are read from their files again.
- **Test.** `SmallHeapTest` runs each case in a heap of 96 MiB.
- **Script.** `count_on_full_texts_crashes_member.py`, also with `SORTED_PAGE=1`, `long_rows_in_many_tables_crash_publish.py` and `mirror_runs_out_of_heap.py` exit with 0.
- **Cost.** A request for an evicted summary reads up to 16 MiB on the event loop. A mirror pays that repeatedly if coordinators fetch more summaries from it at once than fit.
- **Open.** With row arrays, the script's count took over 39 s on a busy machine, and so timed out. Without them it took 32 s, nearly all to find the words of the texts.
