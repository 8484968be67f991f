# Accepting finite cycles, and exact fractions

## Problem

The [cycle check](mapping-checks.md) cancelled only a template against the same template. It refused
`PARSE_TEXT('{}/{}', x, 1)` against a plain copy, and a template with a part that the way back fixes, although both are finite.

`RandomCycleTest` measures this against a fixpoint. Its samples repeat each affix more often than the fixpoint has rounds, so a
cycle that only shortens values counts as unbounded: no plan closes it. Of 4,000 networks of two or three peers with nested random
templates (`-DnetworkCount=4000 -DsampleCount=200`), 2,987 reach the fixpoint. That is an upper bound on the finite ones,
because the samples can miss the text that grows.

| Check | Refused of 2,987 | Unbounded ones accepted, of 1,013 |
| --- | --- | --- |
| Inverse neighbours cancel | 2,626 | 0 |
| Symbolic text | 632 | 0 |

No network that the old check accepted is refused now.

## Chosen: match templates against symbolic text

A template gives NULL unless it matches in exactly one way. Three rules follow, for a text of literals and unknown parts:

1. Two matches with the literals mean NULL.
2. One match with the literals is the only one that can give a value.
3. A part contains neither of the separators beside it.

A closed walk is bounded if up to six rounds give NULL or repeat a conversion. A cut is cancelled against the text that restores
it only when nothing else reduces, since cancelling forgets rule 3. Noting that an affix cannot reach past a template's argument
took the refusals from about 490 to 393 of 1,370 in an earlier sample. For one edit at 3,200 generated mappings the check takes 315 to 335 ms,
against 256 to 274 ms before (warm, on an overloaded machine).

Accepting is not enough, since the plan has to close too. `TemplateTerms` applies the same rules to the planner's terms. Of 600
accepted networks, 26 plans stayed limited without the rule for affixes, and 4 with it. All 600 answers equalled the reference.

## A second test, by the planner

We guessed that the 632 needed more rules for text. But the planner closed 202 of the first 243 as they were. It follows whole
rows, and so sees that a template's other argument is NULL by the second round, or that one column is used twice. The check therefore
asks it before refusing: if the rewriting of each table on the cycles closes within 1 s, the values are finite, and so are the plans.

| Check | Refused of 2,987 | Unbounded ones accepted, of 1,013 | Accepted, but a plan is limited |
| --- | --- | --- | --- |
| Symbolic text, then the planner | 91 | 0 | 7 of 2,896 |

The planner closes none of the 91. The 7 pass the first test, and have not been traced. The proof covers all mappings that share a
cycle of columns, so in a large network it can time out, and the cycle is refused as before. Two tests of refusal turned out to be finite,
because the way back dropped the template's second argument.

The first test stops at a cycle that only the planner accepted, and could miss that a new mapping makes it unbounded. It then repeats
the proof with and without the new mapping.

## Regular languages for the rest

Most of the 91 built a text with one template and took it apart with another, until it was NULL in some later round. Each needed its own
argument about where a separator can lie. But the texts that match a template exactly once are a regular language, and so are their parts and
concatenations. `TemplateLanguage` computes that language for a nested term, and the planner drops a term whose language is empty. The
check gains through its proof by the planner, so whatever it newly accepts also has a plan that closes.

| Change, same 4,000 networks | Refused of 2,987 | Unbounded ones accepted |
| --- | --- | --- |
| Before | 91 | 0 |
| Automata for terms of depth 2 or more | 25 | 0 |
| **For depth 4 or more** | 25 | 0 |
| The test repeats longer words before it calls a refusal false | 17 | 0 |
| The same, for depth 6 or more | 18 | 0 |

Eight of the 25 were right to refuse: they cut `ab`, `a` and `ab` in each round, and no sample had that period. Most of the other 17 fill a template with
one text twice, which the automata take for two texts. Pushing the required language down to each variable would cover that, and was not built.

Of the accepted networks, one still has a limited plan, for seven before. The test now counts those.

Depth 2 ran the test three times as long as depth 4, side by side. Planning 60 queries on a generated network of 200 peers ran no proof at depth 4.
The automata are our own 160 lines, because `dk.brics.automaton` cannot stop a subset construction, which a mapping could make exponential.

Wrong guesses: `FORMAT_TEXT('{}, {}', x, y)` against a copy was a test of refusal, but is NULL the second time.
The same template against `PARSE_TEXT('{} {}', x, 1)` looks finite, but adds a comma in each round.

## Exact fractions

`width / 25.4` was NULL unless the quotient ended, which left 23 of 294 real works in a `complete` answer.

| Option | Outcome |
| --- | --- |
| Round each quotient | Not built. `/ 25.4` and `* 25.4` would not cancel, so each round of a cycle could give a new value. |
| Hold every decimal as a fraction | Not built. Stored values, probes and summaries would all pay for a rare case. |
| A further kind of value, only for repeating quotients | Chosen. Equal numbers still have one representation, so joins and hashing are unchanged. |

The answer rounds before it removes duplicates, so that no two rows look alike. A repeating quotient has no text. A rounded
spelling would make `CAST` irreversible, and the spelling `1/3` would turn stored texts such as shelfmarks into numbers.
