# Word search and counts

## MATCH

`MATCH` is a second kind of pattern in a `Domain`, so it travels as a filter and one cached plan serves all words. One class, `Words`, spells
words for the test, the word index and the Bloom filters. The reference evaluator has its own version.

The filters hash spellings as they hash the words of `LIKE`, so a text of ASCII letters adds no entry. A separate hash would have doubled the
word entries. A summary names its spelling version, because an earlier filter would wrongly exclude `soemmerring`.

`WordSource` pushes words through templates and concatenations that keep them whole. With several columns, each word may be in any of them.
Domains by variable cannot express that, so `WordDisjunction` does: a summary excludes a member if all columns lack one word, and the evaluator
starts from one word's rows in each column. Expanding all assignments of k words to the columns would need 2^k starts.

A live SQLite member has no word index, and scanned the table for every search that its summary did not exclude.

| Option | Outcome |
| --- | --- |
| A `LIKE` pattern for SQLite | Not built. Any letter can be stored with an accent, so a sound pattern excludes almost nothing. |
| An FTS index beside the member's file | Not built. A live member writes nothing, and each commit would invalidate it. |
| The column's distinct texts in memory, with a 64-bit signature each | Chosen. The matches become keys for the member's own index. It is built by the first search of a state, in place of a scan. |

A search with `LIMIT` first walked the whole index of the sort column if its words had over 64 KB of rows. At 40 peers and 30 searches a second, one member then used
0.45 cores, and thread dumps showed only that walk. Words now get the read-ahead of an equality. The gains of these changes were not measured separately.

## Counts

The coordinator can aggregate the rows of an ordinary query for the group values, the record and the arguments. That needed no change of the
planner, but the row limit bounds it.

All rows of a record come from the peer that stores it, unless a code table is relayed or peers are joined. So for a plan with one root goal, each peer now
counts (`RecordCounter`) and the coordinator adds (`PeerCounts`).

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to know that a sum is exact | Each count names the peer and table of its records. If one is not the sender's, the query falls back to rows. | Proving it from the plan needs an analysis of every goal's record term. |
| A record with and without its year, by two paths | The peer keeps each record's maximal groups, in about 50 bytes | A count for each goal would count it twice. A 64-bit hash of the id would be smaller, but not exact. |
| `MIN`, `MAX` and `COUNT(DISTINCT)` | A group without NULL cannot be subsumed, so its values are aggregated at once. The others wait by record until its groups are final. | Holding all values by record, which made us leave them out at first. |
| `COUNT(DISTINCT)` across peers | Each peer sends its distinct values, side by side for several aggregates | A sum counts a value of two peers twice. A sketch is not exact. |

On the catalogs, the count of 200,908 letters equals the flat oracle's, and takes 0.7 to 1.4 s. Listing those letters exceeds the row limit.

## In the benchmark

Surnames that differ in an accent share a spelling, and every surname occurs among the filler letters, whose number depends on the size of the databases.
The workload therefore draws only patterns that match no private person, and so needed no new data.

The first checker required a count's sources to be exactly the peers of its letters. That was wrong: a join on an authority number also names the peers that store the sender.

One run of the mix at 40 live peers and 40 queries a second, on a loaded machine, had a p50 of 120 ms for word search, 112 ms for counts and 117 ms for all, and no wrong answer.

## Other aggregates at the peers

On the catalog example with 265,477 letters, one query with `COUNT`, `MIN`, `MAX` and `COUNT(DISTINCT)` was partial at 199,108 letters. It is now complete and
equals the oracle. Its second run took 4.6 s on a loaded machine, against 4.8 s for the partial answer.

The first version added the number of records to every distinct count. The random test found that in 92 of 2,500 networks, and passes on all of them now.
