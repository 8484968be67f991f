# A shorter manual

## Problem

The README and `docs/` had 52,500 words in 29 pages, and the changelog 14,900. Their sentences were too compressed to
follow, and many a bug fix had added its corner case to a page and a line to the changelog.

## Options

| Option | Result |
| --- | --- |
| Compress further | Rejected: that was the problem. |
| Move the details to an appendix | Rejected: as much text would have to be kept true. |
| Rewrite each page, and omit what another source states | Chosen: about 23,000 words in 22 pages, and 2,800 in the changelog. |

The other sources are `--help` for options, `openapi.yaml` for endpoints and fields, error messages for corner cases,
and the code for internals and minor limits. The first rewrite had 21,500 words, and had lost remedies and caveats that
only the manual stated, such as which keys `BY ROW` extends to. Two further passes restored those. The omitted limits
were checked in the code by sample, not one by one. Commit 520b8552 has the long manual and the full lists of fixes.

`DocumentationTest` had started the demo nine times. Now the README starts it once, and seven pages share a second one.
The class then took 123 s on eight shared cores. It was not timed there before the change.

## A newcomer's run

The README's commands ran in a fresh clone, with a finding aid of the Archives nationales (1,340 units) and a CMIF file
of Forster's letters (301). The founder needed five `peerquery` commands and the second member four. Both members then
counted 1,340 and 301 records, as the files have. The run found these faults:

| Finding | State |
| --- | --- |
| `peer create` and `peer join` suggested `--config peer.yaml`, although `peer import` had written that file elsewhere. | Fixed |
| `peer invite` fails if it directly follows `peer run &`, so a script needs a further line that waits for `/ready`. | Open; the README has that line. |
| The search box omits places, so `paris` missed 39 letters. | Open; `search_box.columns` adds them. |
| The search box shows only a year, so a unit with a range of years has no date there. | Open |
| `status` reports `unread_periods` for the import's own `date_text`, although `date` is the column to search. | Open |
