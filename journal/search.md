# SEARCH and the search box

## Problem

A historian needed SQL to search. `MATCH(x, 'kf -moritz')` returned only the rows with Moritz, and `'moritz OR georg'` none. A fonds was hit 39 of 97 for its own name.
An authority id alone missed a third of one person's letters. The planner and the execution path were being rewritten for speed, so new forms had to use what they already handle.

## Words in several columns

| Option | Outcome |
| --- | --- |
| `MATCH` under `OR` and `AND` | Not built. k words in n columns are n^k alternatives, and each set of columns is another root goal, so the plans depend on the text. |
| One function over all columns | Not built. Every value function gives NULL for a NULL argument, and the planner's containment relies on that. |
| One root goal with n filters | Not built. It needs one plan instead of n, but lists a member as covered although no searched column arrives from it. |
| **n root goals, each with a word filter on its column, and an exact test at the coordinator** | Chosen. Summaries, word indexes and the record cache serve it unchanged. The filter has the longest word or phrase. |

A search that word filters express exactly (one column without a phrase, or alternatives of single words) skips the test, and keeps pages and the members' counts.

`OR` binds weakest, as in PostgreSQL's web search and FTS5. If a user expects the other reading, she gets more rows, and relevance puts those that she meant first.

## Exclusion

The obvious meaning, "no known cell of this row has the word", is not stable. A cycle that drops the note returns every excluded unit without it, and `LEFT JOIN` pads every row.
The planner also prunes such paths, so it could not compute that answer.

| Meaning | Outcome |
| --- | --- |
| Test only the rows that no other subsumes | Rejected. A path that knows the year and one that knows the note subsume neither. |
| Keep a row if some fuller copy passes | Rejected. The result then depends on which subsumed rows the planner has pruned. |
| **Drop a row if any copy with its records and more of its searched cells has the word** | Chosen. If a row passes, so does each that subsumes it, so pruning changes nothing. |

Comparing records keeps one member's rows from excluding another's, so a partial answer stays sound, unless an excluded cell is joined from an unreached member.

## Near spellings

| Option | Outcome |
| --- | --- |
| All variants as spellings | Not built. An 11-letter word has about 600 for one edit, in one alphabet. |
| A fixed prefix | Not built. It misses Carl for Karl, the commonest case. |
| **An edit count in the word pattern** | Chosen, as revision 6. A snapshot scans its vocabulary for one of k + 1 pieces of the word. Summaries exclude nobody. |

## The search box

The asking peer writes the SQL from its layout, because the public page cannot be trusted with SQL. It is not public by default: an upgrade must not expose other members' rows.

The first guess followed only declared foreign keys. It found names at 13 of 25 members of `hard` (100 peers, seed 7), and the first timings were of empty answers. With keys guessed
from names and a few more words, it finds them at all 25. Then, on layouts not yet seen, it found a person or an attribute-value column at 200 of 200 members of `irregular`, and at 166 of 200 of `workloads`.
The rule for `parent_*` keys was added after that, and has no such measurement. The box is wrong without a sign if it misses a column; **Edit as SQL** shows what it searches.

## Times

100 snapshot members of `hard` with 1.06 million letters, on 8 cores of a machine whose load average was 100 to 200. `bench/time-features research-in`, for the most frequent sender (about 2,000 letters)
in four columns. Milliseconds: the first run; the median of five more.

| Search | HTTP | psql | Command | Console | Whole box in the console |
| --- | --- | --- | --- | --- | --- |
| Two words | 207; 118 | 556; 152 | 819; 757 | 235; 153 | 290; 278 |
| With an exclusion | 723; 181 | 4,068; 177 | 660; 711 | 257; 185 | 279; 287 |
| Near spelling | 7,037; 519 | 466; 465 | 1,097; 1,108 | 615; 488 | 823; 808 |

The 7 s were the first request of that kind at 100 cold members. A later search for a new near word took 0.15 to 0.36 s.

## Open: frequent words

All candidates reach the coordinator. The given name `sophie` took 4.6 s at first and 2.3 s from the record cache, and `the` was partial with 57 members unreached. In a profile of `sophie` and a near spelling, translating records
was 50% of the coordinator's samples and ranking 23%. Ranking now scores each distinct text once and sorts only the rows that can be on the page; that gain was not measured.

The remedy is a page order by score. The score needs only the row and the pattern, so a member could send its best rows first, and the argument of [top-k](top-k.md) holds because a subsuming row never scores less.
It needs the pattern in `Selection.Page`, and counts over several columns at the members.
