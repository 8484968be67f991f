# A generator that does not share the planner's habits

## Problem

The planner held 400 queries/s on generated networks, and refused 92% of the queries on a network that someone else wrote.
The generator wrote every mapping one way: keys from primary keys, `LEFT JOIN`, no natural keys. The section "What the
construction rules out" of [benchmark-oracle.md](benchmark-oracle.md) lists exactly what other authors then wrote. The new
generator was written from the mapping language alone, without reading the planner that it is meant to test.

All figures are single runs on a 32-core machine with a load average of 15 to 100. Outside the section on calibration, they describe
the rates that are now the profile `extreme`.

## Design

**Features are drawn independently.** Five layout families became separate draws for the letter's key, the storage of persons,
an attribute-value table, each other field, the declaration of keys, and the spellings. One description of a field's storage
(an optional child table, an optional lookup table, columns) serves rules, queries and the database writer.

**A mapping is its losses plus a style.** `MappingSpec` has all that changes an answer, and is all that the oracle reads.
`MappingStyle` has 16 habits that must change none. The comparison with the reference evaluator therefore also tests that the
key rules treat equivalent wordings alike.

**One generator.** `Profile.SIMPLE` makes the draws of hard features return false. It does not reproduce the old networks or
the old load, so old figures need the old commit.

## The oracle

| Option | Result |
| --- | --- |
| The reference evaluator | A median of 0.5 s for 3 to 8 peers with 8 letters each, and up to 87 s. |
| Propagate a bit for each origin and class of letter forward, once for each version | Not built. A class is the set of known fields with the filter results, and with 11 fields and 7 filters most letters of a peer have their own. |
| **Propagate effects backward from the asker** | Chosen. It extends the old oracle. |

The old effect was a set of filters and a set of lost fields. A fallback rule loses fields only if another is unknown, so an
effect now also has required fields, and a mapping is a union of up to eight effects. Composition is still a bitwise OR, and
containment a subset test. Expanding effects in the order of their bit counts means that none is ever replaced.

At 800 peers, an origin has a mean of 6.8 minimal effects for an asker, and at most 163, over all 640,000 pairs. That is how
many really different ways its letters have to reach a query for all fields.

Three choices keep the oracle this small:

- **A letter with two senders is two letters.** Every query and rule reads one sender at a time, and a name and its identifier
  always share a row.
- **Shelfmark keys are `peer_scoped`,** so a query never joins the copies of a letter from two paths. Authority numbers do join
  across paths, but each has one name, and a path that carries the number carries the name.
- **A target keyed by authority number also gets a `MAKE_KEY` row for each person.** The other design drops unidentified persons.
  Then a copied key would count as an identifier, but a converted one would be NULL, and the effect would depend on the
  spellings along the whole path.

Letters were functions of a permutation. Uneven numbers of letters for persons and peers, and queries by date, need indexes, so
the 420,000 letters that queries can match are now in memory (4 s to build, 217 MB of heap in all). The old oracle had 12.8 million.
Filler letters are still computed on demand, and avoid days 21 to 28 so that a date range alone has a known answer at any size.

CPU time for an answer at 800 peers, with a new version every 12,000 queries and bodies of 120 kB: 0.7 ms to compute, 1.1 ms to
parse, 1.4 ms to check. That is 1.3 cores at 400 queries/s, so checks stay in the run. The old checker compared all pairs of
rows, which 2,000-row answers rule out; `RowIndex` scans the shortest list of rows that share a cell.

## What the comparisons found

| Comparison | Networks | Result |
| --- | --- | --- |
| Reference evaluator, first version | 593, of 3 to 8 peers | One had crossed rows, and one was not final. |
| Reference evaluator, after the fix | 1,126, nearly all of 3 or 4 peers | All equal. |
| A second evaluator in Python, written independently | 120, of 3 or 4 peers | 114 equal, 2 timed out, 4 differ. |

- **The crossed rows followed from the key rules.** The target was keyed by shelfmark and kept all other fields in child tables, so
  the rule for its main table wrote the key alone. That is no parent rule, so the key grouped by value, in spite of `SET KEYS BY
  ROW`, and two letters in one box were mixed. Such layouts now keep the title beside the key. Real authors can still write this.
- **The network that was not final** has a cycle through an attribute-value layout and two with natural keys. The Python
  evaluator reaches a fixpoint with 15 instances at a peer; ours stops at its limit.
- **All four differences** use `MAKE_KEY('party', l.id, 'sender')`. The Python evaluator drops the literal from a key that stands for a
  row, and so merges sender and recipient.
- **The cycle check refused these networks,** which would have failed edits. It did not see that a join to a code table selects one
  attribute. It now does.

## Calibration

The target is a median of about a second for a new query at 800 peers, with a fixed **yardstick**: the first release's search plus
the prototypes of record keys and prefix pruning. That search took a median of 0.9 s and a p99 of 9 s on an independent network. The
current planner was neither read nor run while the rates were chosen, since a benchmark that is tuned to it would show nothing.

The yardstick has a work budget 40 times larger, no wide plans, and empty caches for each query. Queries are those of the mix, at
uniformly drawn askers. Times are the CPU time of the planning thread, after two or three queries of warm-up, with a load average of 30 to 90.

### The first attempt measured a defect of the prototype

It took over 10 s at 24 peers, and the guess was that cycles were the cause. The yardstick now gets an equivalent of each feature that it cannot parse:

| Feature | Equivalent |
| --- | --- |
| `SET KEYS BY ROW` | Its key compiler drops the exception of clause 2 for that mapping. |
| `defaults` | Every rule writes the default, which is only ever compared. |
| `peer_scoped` | The query's joins use the hidden key. |
| Code tables | Rules and queries read the code itself, as a shared column. So the yardstick does not measure joins to code tables, and they keep their rate. |

That left a median of 2.9 s at 24 peers, with 10 of 16 queries stopped at 3 s and goals of up to 34 atoms. The prototype links a column to a
natural key if *any* incoming mapping fills both from one expression, and then for all mappings. The likely trigger is an attribute-value
source, whose one column fills many. Shelfmark keys then fell to clause 4. The contract has such a link only
within its mapping. The generator declares every reference to a natural key, so the inference was removed: **0.11 s, no limited plan, and at most 13 atoms.**

### What remains is growth

Goals for each peer multiply, and the search compares each new goal with those that it has kept. On `hard`, 41% of the samples were in
unfolding, 40% in the search for a containing goal, and 7% in minimization.

| 60 peers, seed 1, 10 queries | Median, ms | Goals for each peer |
| --- | --- | --- |
| All features at the rates of `extreme` | 549 | 21.5 |
| Without shelfmark keys; attribute-value tables; their further attributes | 590; 772; 733 | 16.7; 22.2; 23.5 |
| Without authority keys; keys from names | 265; 329 | 15.8; 14.7 |
| Without inner joins; fallback rules; child tables for single fields | 329; 359; 450 | 16.8; 14.7; 19.6 |
| Without all keys from values | 115 | 10.0 |
| And without fallback rules | 106 | 5.7 |
| All features, without conversions of names and identifiers | 116 | 9.5 |
| Conversions, filters, lost fields and attribute-value tables alone | 53 | 2.6 |

No single feature is the cause. Added alone to the last row at 200 peers (215 ms, 4.6 goals), seven features gave 326 to 565 ms and 5.0 to 8.9 goals: both
natural keys, keys from names, further attributes, child tables for single fields, inner joins and fallback rules. Twelve others gave 185 to 278 ms and 3.4 to 4.8 goals.
Only with keys from names did goals exceed the growth limit: without another column in the parent rule, such a key groups by value.

So one factor scales the rates of those seven, and all other rates stay. Fewer conversions would also have reached the target (515 ms instead of
652 ms at a share of 0.6 with no hard feature, and 147 ms at 0), but independent networks have them on most links.

| Factor, 800 peers | Median for seeds 1, 2, ..., s | Queries for each | Goals for each peer | Minimal effects: mean; maximum |
| --- | --- | --- | --- | --- |
| 0 | 0.30, 0.36 | 19 | 3.3 to 3.8 | 1.8 to 2.2; 40 |
| 0.2 | 1.3, 1.4 | 19 | 8.0 to 8.1 | 2.4 to 3.4; 68 |
| **0.25, the profile `hard`** | **1.8, 1.6, 1.6, 1.3, 2.1, 2.5** | 41 | 9.8 to 14.5 | 2.2 to 4.0; 100 |
| 0.33 | 2.2, over 3, 2.2, 2.0, 1.9 | 41 | 12.3 to 14.9 | 2.4 to 4.2; 118 |
| 0.5 | 2.8, 3.0 | 19 | 14.8 to 17.9 | 3.4 to 5.0; 105 |
| 1, the profile `extreme` | 14 | 9 | 33 | 6.7; 162 |

A quarter leaves a margin above 1 s for an idle machine. Its tail is heavier than that of the independent network: 35% of the queries took
over 3 s. Seed 6 was run after the choice, and stopped only at 30 s, which 3 of its queries reached. The median is 0.40 s at 240 peers and 14 ms at 24 (seed 1, 61 queries); on `extreme` it is 4.8 s at 240.

## Publishes and weak members

The commits of the live benchmark change no answer, so they cannot show a stale snapshot.

| Question | Choice | Rejected |
| --- | --- | --- |
| What does a publish change? | It adds one letter under negative row numbers, and withdraws the member's previous one. A new name at a member also tests its summary. | A new title for a stored letter: finding it scans the table. |
| Which commits does a data version hold? | Each such commit comes directly before its publish, so only the versions in between are ambiguous. | Visible commits once a minute: a member's own refresh has no known data version, so nearly all would be ambiguous. |
| How is a member late? | A proxy on its published port, with `listen_port` | `SIGSTOP` in a cycle: the delay would vary from 0 to 300 ms. `tc`: it needs root, and changes the machine's loopback device. |

With the compact coverage, a synthetic answer at 800 peers with six paths for each peer has 142 kB. It takes 0.4 to 0.7 ms to compute, 1.5 ms to
parse and 0.9 ms to check; indexing only the columns that a lookup needs saved 0.2 ms of that. Four checker threads would therefore have been
saturated at about 1,300 queries a second, and there are now half as many as processors.

## The load

A Pareto exponent of 1.5 for the index of a shape gave 44% never-sent texts in 72,000 queries, and 1.35 gives two fifths. The most
famous person is also the most requested, and so decides the mean answer: 2,400 letters falling with rank to the power 1.25 gave
263 rows. With 2,100, the power 1.7, and a limit on half of the prefix queries, it is 180.

Generating 800 databases of 10 MB took 133 s on four threads, and 455 CPU-seconds.

## The features and their rates

The features are drawn separately, so they occur in all combinations. The simple profile lacks those marked *hard*.

**Links.** `n` peers have `2n` two-way links, or `4n` mappings (fewer below 18 peers, or 12 if simple). Preferential attachment yields
hubs and cycles. Chains of ten peers, one for every 100 peers and at least one, let losses add up. The simple profile has one chain of five.

**Layouts.** Each peer draws its table and column names, their order, its code lists, and unrelated tables up to a total
of 4 to 60. Surrogate keys count from 1 everywhere, so they collide. Keys, foreign keys, names, identifiers, shelfmarks
and dates are indexed. One peer in twenty stores text in Unicode NFD. Databases are in WAL mode.

| Feature | Variants |
| --- | --- |
| Persons | Columns of the letter, foreign keys, a child table with roles, or a link table with roles. Half of the flat tables have no primary key. |
| Attribute-value table | At 17% of the peers. *Hard:* at some it also holds shelfmarks, codes, and dates as text. |
| Other fields | Columns of the letter, or lookup tables. *Hard:* child tables, and fields that a layout lacks. |
| Natural keys (*hard*) | 4% of the peers key letters by a `peer_scoped` shelfmark, and 3% persons by authority number. |
| Foreign keys (*hard*) | Declared in the database or in `references`, or undeclared and named `*_id` or listed under `local` |
| `code_tables`, `defaults` (*hard*) | For kinds, languages, roles and attributes. 15% of the peers have a flag for suppressed letters, which their rules and queries test. |
| Names | `Surname, Given` or `Surname (Given)`. *Hard:* `Given Surname`, or two columns. |
| Identifiers | Digits or a URI. *Hard:* an integer, `(DE-588)…` or `gnd:…`. |

**Mappings** differ in what they deliver, and in how they are written.

| Loss | Share of the mappings |
| --- | --- |
| A filter on the date, the kind or the language | 12% |
| A field is not copied | 2.5% for each field but the sender's name |
| An inner join drops letters without a shelfmark, a recipient or a date (*hard*) | 3%, and all into a layout keyed by shelfmark |
| A full rule with inner joins beside a fallback rule, so that one unknown field loses several (*hard*) | 6% of those that join for a field of the letter's row |
| A code has no translation; biographies are not copied (*hard*) | 5% each |
| `ONLY` in every rule (*hard*) | 1%. A peer without an institution column also names itself as the holder in `ONLY` rules. |

In the hard profile, an author makes keys from primary keys, foreign keys, whole rows, names or shelfmarks, with
`SET KEYS BY ROW` where values can repeat. Rules for persons copy a table, or are written for each role and join the
letter. Authors also vary `UNION`, comma joins, `CASE` on roles, joins to code tables, repeated filters, and `||` against
`FORMAT_TEXT`. Conversions use `FORMAT_TEXT`, `PARSE_TEXT`, `CAST` and `CASE`. No mapping crosses rows or closes a
recursive cycle, so every answer can be `complete`.

**Data.** Queries ask for about 520 letters per peer, unevenly spread. A person sent 20 on average. At 800 peers there
are 20,000 such persons, and the most famous sent 2,100 letters, which lie at about 700 peers. One peer has each
biography. One pair of persons in eight are homonyms, 5% of the letters have two senders, and shelfmarks repeat within
and across archives. 20% of letters lack a recipient, 20% a place, 10% a person's identifier, 2% the shelfmark, and 5%
each other field.

Filler letters bring a database to its size, interleaved in the tables and the indexes. No query matches them: other
persons sent them, on the first 20 days of a month. Up to 64,000 of them are addressed to the persons that queries ask for.
