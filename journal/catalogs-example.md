# The four catalog systems as an example

## The problem

Mappings between ArchivesSpace, AtoM, Omeka S and Koha were first written for 147c370, over 8,209 letters.

| Stage | Result |
| --- | --- |
| As first written | Six of eight mappings were refused. |
| The smallest changes with which all were saved | Answers were `complete`, but lacked up to half of the letters and had 1,567 pairs that no catalog records. |
| With workarounds | Right, with 65 rules, 5 views and 28 warnings that could not be acknowledged. |

## What replaced each workaround

| Workaround | Now |
| --- | --- |
| Rules that rebuild the target's lookup table, such as `MAKE_KEY('role', 'creator'), 'creator'`, and `shared` on code columns | `code_tables`, and a literal or `CASE` |
| `publish`, `suppressed`, `authorized`, `is_public` and `culture` written by every incoming rule | `defaults` |
| Rules for a `status` table and a `holder` view at `atom`, only so that its outgoing joins succeed | One view with both columns, and a default |
| `MAKE_KEY('event', l.*)`, because derived rows have no `id` | `MAKE_KEY('date', d.id)` |

The eight mappings have 46 `INSERT` statements, or 56 with the `UNION` branches, and `atom` has two views.
They gave the oracle's rows for all 28 pairs of a question and a member at the first run, in the independent Python
evaluator and then in the reference evaluator.

## Choices

- A date and a creator become separate events at `atom`. One event for both needs a join in the rule, and loses the date of
  a letter without a known sender. Queries at `atom` therefore join `event` once for each.
- A holder at `omeka` is only a text, and gets its key from the row of `value`. A key from the text would merge equal
  holders, which no question needs.
- `marc_name` at `koha` keeps `n.*`. It has no key, and a name does not identify a person.
- The loader is that of the letters example. It fills temporary tables, and each member's `catalog.sql` copies from them,
  so a layout is one SQL file. 205,225 letters take 16 s and 152 MB, with the oracle.

## A wrong guess

At 205,225 letters, "letters of 1793" timed out at `atom` after 25 s, with and without the back edges. The cause was the
example's own index on `lft`: for each item, the view that finds its fonds scanned all rows with a smaller `lft`. With a
partial index on the fonds alone, the query at `koha` took 961, 985, 885 and 757 ms in the ring, and 1,553, 1,204, 848 and
652 ms without the back edges. Each series began on a new cluster, on a machine with three times as many runnable threads
as cores.
