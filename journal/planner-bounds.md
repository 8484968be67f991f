# How much faster the search could get

## Problem

At 800 peers of `hard`, a warm search takes 150 to 200 ms of CPU time on average, and about a second at the p99. Required is a p99 of 100 ms, and
400 queries a second on 32 threads leave about 20 ms for it. Before a fourth rewrite, we measured an upper bound for each design that was left.

Each bound is a throwaway patch that skips the work which the design would save, without regard to soundness. All ran on one thread, on seed 61, beside other
work. Times vary by a third between passes; the counts are exact.

## Bounds

| Patch | Stands for | Rewritings | Goals over stored rows | Warm mean, ms |
| --- | --- | --- | --- | --- |
| None; 100 queries of the mix | | 43,000 | 4,850 | 169 to 196 |
| Each query keeps its own feature tables from an earlier pass | Features that all searches share | 43,000 | 4,820 | 76 to 91 |
| None; 40 queries, half of them date ranges | | 69,245 | 7,916 | 373 |
| No goal goes back over the link that it came by | A proof, for each link, that a round trip adds nothing | 51,959 | 7,933 | 302 |
| No goal is kept at a node that its path has visited | The same for every cycle | 60,607 | 7,909 | 235 |
| Conversions have no guards | Planning as if each name parsed, and again if one does not | 31,487 | 3,376 | 133 |

**No design is worth more than a factor of three, even at its bound.** A real one would get less: shared tables are sparser than those of one query, and real names fail
guards. None was built. The wrong guess was that guards made nearly all goals of the wide queries. They make a little over half.

In a mean search, 13,000 goals were kept on arrival, 4,800 of those were superseded later, and 9,000 were expanded.
A kept goal's path had 13 mappings: most are detours that lose several columns to avoid one guard or filter.

The memos warm up within a few hundred queries. In rounds of 200 new queries, the mean was 406, 177, 180, 187, 205, 156, 154 and 151 ms, and the slowest
query of each later round still took 2.0 to 4.4 s. A longer warm-up at a coordinator's start would therefore not remove the tail.

## Tried

| Change | Result | Kept |
| --- | --- | --- |
| Helpers join after 50 ms, three at a time, or after 100 ms, all at once; before, one after each 20 ms | Slowest of 60 queries on eight cores, in three alternating passes: 627 to 850 and 583 to 849 ms, against 558 to 831. The median rose. | No |
| Loops in place of streams where a projection is split | A search allocates 27 MB for 38. No gain in time was shown: 145 to 207 ms against 159 to 221. | Yes |
| A filter that one feature implies becomes a bit at that feature | Measured with the row above, and so without a gain | No |
| A search that timed out is repeated in the background | Not measured on a cluster | Yes |

The last one answers a finding of these runs. The widest query of the seed, with 460,000 rewritings, was also a frequent one: it came up in each round of 25 date ranges.
A plan that timed out is not cached, so under load each repeat of such a query searched again, on up to eight cores, and failed again.

Assembling and encoding a wide plan's subqueries takes about 13 µs a goal, a third of its search. No one method dominates its profile, and it was left alone.
