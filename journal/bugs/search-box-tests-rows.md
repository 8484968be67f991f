# The search box tested rows, but listed and counted records

- **Found by.** Models testing the clients, the console and imports.
- **Symptom.** `forster huber` missed a letter between the two, and `-huber` kept it. Lists, counts, the person picker and the CSV disagreed. Persons without a forename, a spreadsheet's addressee, ranges of years and a second imported table were missed without a sign.
- **Cause.** One `SEARCH` over a `LEFT JOIN` sees one person at a time, and `LIMIT` counted those rows. The picker dropped the text's exclusions and added up overlapping groups. `=` saw a default that `GROUP BY` does not. `senderid` passed for a second person. `search_box.where` lacked its joins.
- **Fix.** `SEARCH` takes the record's table as a third argument. It finds candidates by the longest word in a copy of the joined tables, so that a record keeps all its persons, and fetches the other words as [witnesses](search-exclusion-depends-on-path.md). A record's rows rank together. The box uses it, keeps exclusions under a pick, asks for each count that groups cannot give, lists the rest on request, and names its columns.
- **Rejected.** One self-join for each word, which gives n^k plans. Counting a range for each of its years, since the groups of a query cannot then add up to the list.
- **Test.** `SearchExclusionTest`, `SearchBoxTest`, and "words, exclusions, counts and downloads apply to whole records" in `search-box.test.js`.
- **Script.** `search_box_misses_letter_of_two_persons.py`, `person_list_omits_name_without_forename.py`, `kind_count_omits_rows_with_default.py`, `search_box_condition_fails_person_list.py` and `search_box_misses_units.py` exit with 1 before the fix, and with 0 after it.
- **Cost.** A search of several words, a phrase or an exclusion takes a second round, which also reads the postings of its frequent words. At a snapshot of 300,000 records on a busy machine, the median of five repeated row queries went from 240 to 259 ms for one word, from 116 to 258 ms with a frequent second word, and from 154 to 250 ms with an exclusion. At 2,000 records it was 19 to 24 ms before, and 23 to 31 ms after. On 24 members of `hard`, repeated searches with an exclusion or a second word took 170 to 940 ms instead of 50 to 320 ms, except at one asker, where 8 s and a partial answer became under 1 s. A word in most of the 300,000 records with an exclusion was partial before, and is now partial without a row. The picker runs up to 16 further counts after the page is shown, and other entries that would need one show no number.
