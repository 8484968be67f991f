# Record identity, and keys by row

## Problem

After [record keys](record-keys.md), nine known issues and several unlisted cases still paired one letter's title with
another's sender, or kept letters from sharing a fonds. They had two causes.

1. A hidden key held both a record's identity and its value. Each function of the value (`TRIM`, `PARSE_TEXT`, `||`) then
   needed its own repair, and each one without a repair crossed rows. Release 597893b4 failed 378 of the first 500 seeds
   of `RecordIdentityTest`.
2. One setting for a whole mapping could not say "letters by row, persons by name". So the classifier overruled
   `SET KEYS BY ROW` where it guessed a person, and it guessed from shapes that letters have too.

## Chosen: the hidden key holds the identity alone

It is constant in stored rows and under clause 4, and is copied through every function. A join compares it if it equates
a whole key. Origins are kept for each cell. `NormalForms`, `KeyParts` and the links by name are gone; 597893b4 has them last.
The cost: a later `TRIM`, or a key from a part, no longer merges two relayed records.

### A key of clause 2 or 3 and an undeclared link

A third table in the property test gives this shape: `unit` is split into two target tables by `TRIM(code)`, which is
clause 2, and `party` is copied to a column without a foreign key. The copy joined by value.

| Option | Result |
| --- | --- |
| Give the key clause 4 on linked paths, as clause 1 gets | Rejected unbuilt. Stored rows flow through the planner's linked nodes too, and two with one trimmed value would cross there. |
| Keep stored rows out of those nodes | Not expressible: no condition holds for a key and fails for the stored constant. A further hidden column would widen every table. |
| A label for each rule, and no join | Rejected unbuilt. A self-join of one rule would go by value. |
| **The copy joins the rows that it refers to, and takes their keys** | On stored rows this gives a subset of the join by value, so it holds in any node. |

If both sides stand for rows, each makes a key from the pair of rows. With the other side's key, it would unite its own rows.
The join costs only such mappings: the plans of `GeneratedNetworkTest` kept their 2,329 and 2,446 rewritings.
The first version looked up one row for each table, and still crossed rows under a key from two joined tables. It now
joins every row that the key reads, for each set of columns. A planner that gives stored rows only their own transition could drop these joins.

## Chosen: `SET KEYS` is obeyed, for each key

`SET KEYS BY VALUE FOR` names the exceptions, so `BY ROW` needs no guess. `KeysByRowTest` checks that two rules never pair the
fields of different source rows through a key that is not listed. The old test recognized harmful pairs of rules, and let
pass those with disjoint filters, or with a subset of the columns in another table. Now every pair counts, except a rule that
repeats cells of another in the same table. It pairs nothing that the other does not pair with itself.

On `hard` and `extreme` at 300 peers, that moves 20 keys, all places or institutions by name, from clause 4 to clause 2.
Their letters still join on the name, but no longer on the key. Giving clause 2 to every key from shared columns would have
moved hundreds, and broken ordinary joins on a place in mappings that a release has accepted.

### One key from several source tables

Nine of the 3,012 mappings of an independently generated network of 800 peers said `BY ROW`, yet had a natural key of clause 4.
In six, several tables (letters and books) filled it, and a save refused five of those as ambiguous without a remedy that fitted.
A prototype that gave each table its own label cut the mean first plan from 127 to 38 ms, but was thought exact only without
repeated shelfmarks. That took clause 4 for the meaning. Under `BY ROW` a letter and a book with one shelfmark are two
records, so their rows must not join, and the faster plan is the right one. In the other three, one rule alone makes the key.

The prototype split every such natural key. That loses rows: `party.code` from a child table would no longer meet `unit.code`.
So the key gets clause 2 only if each table writes rows that have it as their own key, and the source declares no link between them.
A key that only ever stands for a name, with no column beside it in its own row, stays by value.

### Saved mappings with an ambiguous key

They crossed rows in a `complete` answer. Now they count as broken, which the graph compiler derives from the text and the layouts,
so nothing stored changes. A marker in new revisions would be exact, but older voters drop unknown fields. The first load is recognized
by version 1, or by its [deferred digest](bugs/first-load-skips-refusals.md) while the history retains that. A save can no longer keep an
ambiguous key because the previous version had it, since the result would be broken at once.

## What the property tests found

Both ran on seeds 1,000 to 2,499. `KeysByRowTest` passed all. `RecordIdentityTest` failed two:

- One crossed rows. Under network scope, the lookup for an undeclared column was compiled like a user's join, which matches
  different spellings by value. So `UPPER` united `a/7` and `A/7` there, and nowhere else. A lookup now compares the hidden keys always.
- One reached the rewriting limit, with such a lookup and three joins through `TRIM` or `REPLACE`. It passed after the same fix.

Of the first 500 chains with cycles, five gave a `partial` answer. Four had network scope on the
cycle, and two of those took over a minute. The fifth had it before a cycle that needed the chase. The test now draws no network
scope on a cycle, and accepts a partial answer only in a cyclic network with network scope.

## A second spelling in an undeclared column

A mapping that fills a natural key and another column from one expression links the two. If a further rule gave that
column another spelling, such as `'JENA ' || box`, that use had no parent rule, and the whole key fell to clause 4 even
under `BY ROW`. On three real peers, two diaries in one box got both authors. A save refused such a mapping as
`ambiguous_key`, but the first load of `cluster up` served it. `irregular` with seed 112 has 7 of them at 800 peers.

A refused key now gets clause 2 if it has that clause without the groups of uses that fill only undeclared columns. We
did not extend this to keys that a save accepts, since that would change what saved mappings mean.

On that network, `bench-engine` gave 397 of the first 400 answers unchanged. Each of the other three lost one pairing of
cells from two rows that an earlier mapping had made of one record. The rewritings of a query fell from 6,927 to 3,734.

The test is not a case file. With three more peers, `CaseNetworkTest` ran out of its 20,000 file descriptors on 8 cores.
Whether it has enough there without them was not tried.
