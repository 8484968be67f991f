# The cost of a record fetch at a member

## Problem

While a coordinator's cache is cold, a query on 800 `irregular` peers sends about 190 [fetches](records.md). [The first runs](first-engine-runs.md) put each at 7 ms of its member's CPU time in the first
minute, and 2 ms later. The goal was 0.3 ms for a small fetch, 1 µs for each further row, and no penalty after a start.

## Method

All figures are single runs on 8 shared cores of a Xeon with a load average of 50 to 180. That made a fetch 1.5 to 2 times dearer than on an idle machine, and runs at different times incomparable.
So old and new always ran at the same time, in one of two ways:

- **Replay.** 8,299 fetches that a cluster of 48 `irregular` peers (seed 3) had sent, run again on 16 members' files in one JVM with C1 only. It omits the transport.
- **Two clusters** of 48 peers with snapshots, two mirrors and one coordinator, under the same queries. The figures are the ordinary members' thread CPU times, divided by the coordinator's requests.

The mean fetch had 34 rows and 25 lookups. SQLite itself was 22% of the evaluator's thread. No Java method had over 2%.

## Changes

| Replay, µs for a fetch | Mean | Empty | 4 rows | 60 rows | Reply, bytes |
| --- | --- | --- | --- | --- | --- |
| ece584dc, in the two runs | 836, 824 | 631, 648 | 354, 366 | 1,078, 1,045 | 2,415 |
| With changes 1 to 3 | 533 | 205 | 263 | 709 | 1,424 |
| With change 4 | 477 | 155 | 210 | 635 | 1,424 |

1. **A tree of lookups.** A fetch stays an ordinary subquery, and gains the field `locator_column_count`. Each goal extends another by one atom, so `RecordJoin` derives its rows from the other's, with one lookup for each key.
   The locator's columns are NULL, so a person comes once and not once for each title, and no subsumed rows are sought. Members of the previous release ignore the field.
2. **Elements of a list.** `TRIM(SPLIT_PART(keywords, ';', 2)) = ?` had no preimage, so it passed every summary and scanned the table: 2% of the fetches, 10 ms each, and 20% of all time.
   The element's words are now required of the column. That is the fall in the column of empty fetches.
3. **Record cells** were formatted with a regular expression, a stream and `URLEncoder`, in 5% of the time.
4. **The locator as lookups.** If it tests one stored column, as four in five do, the same class follows it to the anchor, and no access path or join tree is planned.
5. **No thread switch.** A member without a role runs a fetch from a snapshot on its event loop, if no task is queued. The attempt ends after 4 ms of counted work, or after 25 ms on the clock, which it reads every
   third lookup or so. After the latter, as on a slow disk, the evaluator's thread takes all fetches for 250 ms. Context switches fell from 4.5 to 2.6 a request.
6. **The training run** of the start-up cache now has a snapshot, its mirror and fetches, and a start passes one call through the message code. Eager compilation begins only once a class is initialized.

Changes 1 to 3, and 5 and 6, were not measured apart.

| Two clusters, µs for a request after 45 to 75 s | Event loop and evaluator, before | After | All threads, before | After |
| --- | --- | --- | --- | --- |
| `irregular`, 30 queries a second | 1,167 | 791 | 1,589 | 1,229 |
| `hard`, 40 queries a second | 989 | 703 | 1,686 | 1,242 |

These include the assembled subqueries, the members' idle work and their forwarding of queries. Over the first 60 s of `irregular`, the members took 38 s of CPU time instead of 53 s.
At 800 peers on an idle machine, a request fell from about 0.9 ms at 7b580810 to 0.45 ms at 0a645b04, which also has fewer assembled subqueries. **The goal is missed:** a further row still costs about 7 µs in the replay.

On the live databases, the replay fell from 1,321 to 550 µs. That includes the separate work on their word dictionaries. Two live clusters showed no clear gain before that work, and were overloaded.

## What failed, and what is left

- **Wrong guess: that training removes the start-up penalty.** A member compiles 5,000 methods before it is ready, and another 1,000 afterwards, a quarter of them generated by protobuf. Training alone
  changed nothing measurable. With the call at the start, the compiler took 13.7 s of the first 60 s instead of 18.0 s.
- **A higher compile threshold** (`CompileThresholdScaling=3`) saved a quarter of the compilation after a minute, and the requests took about 25% longer. Without eager compilation a start takes 2.2 s of CPU time instead of 4.0 s,
  and a request still cost 80% more after a minute. Both runs had a stand-in coordinator among their members, so they are rough. The options stay.
- **The profile is flat now.** On the event loop, SQLite is 19%, parsing the call 10%, and encoding and sending the reply 10%. As [before](transport.md), the cost seems to follow the number of distinct methods.
- **1 µs a row needs stored records.** A lookup alone takes SQLite about 5 µs on cold caches. Records in the file would need a guess of their shape, which [failed twice](records.md).
  One SQL statement for a whole fetch would save the calls from Java, by estimate half of the cost of a row. Neither was built.
- **Ranges on dates such as `31.12.1790`** still scan, in about 10 ms. They were 0.6% of the fetches and 7% of the time before these changes.
- **The asking member** spends 1.1 to 1.3 ms on its HTTP thread for a query at 48 peers. That was not examined.

## A second pass

The aim was a third of the cost. **It was missed, except for [ranges of dates](value-indexes.md).** A profile of 11 members of a cluster of 48 `irregular` peers, at about 650 µs a request, gave these shares of the event loop:

| Part | Share |
| --- | --- |
| Java code of the evaluation, of which no method has 3% | 34% |
| SQLite | 21% |
| The kernel, TLS, Netty and the member's other messages | 23% |
| Parsing the call | 11% |
| Encoding and sending the reply | 11% |

The compiler thread took another 200 µs a request after 30 s, and 0.2 s for 500 methods in the first 15 s. Those are mostly the methods that decode and plan a new shape, which the training run seldom calls.

| Change | Result |
| --- | --- |
| [Cheaper rows, and the word index as a join](large-pages.md#changes) | In the replay of `varied`, a word's fetch fell from 624 to 460 µs, and a value's from 151 to 128. Two `hard` clusters at once showed 631 and 601 µs a request, which is within their noise. |
| `ILIKE` skips through the case variants of its prefix, in place of a recursive query | 212 to 189 µs in the replay of `hard`'s ranges and prefixes. |
| A fetch gets the whole first time slice on the event loop, and then goes to the slow queue at once | It restarts once and not twice. Not measured by itself. |
| One statement for all integer keys of a join | 460 to 390 µs for words, and nothing for values or ranges. That is a twentieth of a member's time for a second way to look rows up, so it was removed. cfdff409 has it. |
| Batching the fetches of several queries | Not built. At 800 peers a member gets about 10 fetches a second from each coordinator, so sharing half of the messages would delay each by about 100 ms. |
| A cache of looked-up rows at the member | Not built. It would converge to a copy of a small database, and gain little at a large one. |
| Reading the file's B-trees in Java | Not built. It could save at most SQLite's fifth. |
