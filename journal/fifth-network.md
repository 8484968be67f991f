# A fifth network, written without sight of the engine

The engine was tuned on the existing generators, so their results can overstate its speed on a network that it has not seen.
`bench/regional/generate.py` is a control. A model wrote it from the brief, the contract, the manual's pages on SQL and mappings,
and the examples. It read no Java source, design page, profile or other generator, and ran at most 30 peers. Every share below is
its estimate, not a survey.

## Model

The figures are for 800 peers, seed 2 and 100,000 queries, which take 30 s on four cores.

| Part | Model |
| --- | --- |
| Members | Six language regions. Eight products: archive (with a hierarchy), library, edition, museum, repository (attribute-value), portal, custom database and spreadsheet (half without a key). 4 to 55 tables, most of them unmapped. |
| Local changes | Omitted and renamed fields, five forms of dates, three of names, four of authority ids or none, own code lists, role code tables, a public flag with a default, and missing indexes. |
| Graph | 1,601 mappings, of which 1,366 have an opposite one. Members attach by degree, region and product, and further links close cycles. The largest hub has 45 sources. The median asker has a path from 767 members, 5.7 hops away on average and 15 at most. The 144 members that only export ask nothing. |
| Mappings | Each direction omits its own fields. Some relay nothing, require a creator or take only letters. `ONLY` rules add the holder and the year. Portals and pairs with one product make a quarter of the mistakes. |
| Data | 0.06 to 8 MB a member, median 0.6 and mean 0.8. A collection holds one person's papers. 120,000 persons have Zipf-distributed fame within a region and era, and the same correspondents in all catalogs. 5% of headings are uncontrolled. |
| Queries | 14 kinds: by person, words, period, town, subject and shelfmark; first pages, counts, `WITHIN` and a join across peers. Askers are Zipf-distributed, and the busiest sends 8%. Each member has its own forms. A session asks 2.5 queries about one person, so about 12% of the lines repeat an earlier one. 10% are ad hoc SQL with literals, almost all distinct. |
| Edits, writes | An edit reorders the rules and renames a key's label. A write updates a column that nothing reads. |

## Checks

Seeds 1 to 5 ran at 30 peers on 520b8552, seed 4 with snapshots. Only seed 5 had the final distribution of queries.

- Every cluster started. All 2,600 probe queries were accepted and complete, and all 178 edits of seeds 1, 2 and 4 were saved.
  On seeds 2 and 4, 150 answers each were equal before and after the edits.
- On seed 5, 69% of the answers had rows from several members, and 20% were empty.
- `bench --audits 200` found no wrong answer on seeds 3, 4 and 5, without the queries that have `ORDER BY RELEVANCE`.
- With them, the audit of 520b8552 crashes: `ArrayIndexOutOfBoundsException` from `RowAudit.checkRow`. `peerquery reference` did not
  finish two of them within 45 s, so no ranked answer was compared with the reference evaluator.
- `network check` warns of `ambiguous_template` (names as `Georg Forster`) and of `round_trip` (`ca. 1790` returns as `1790`). Both are intended.

## Wrong guesses

- Independent draws made 98% of the queries distinct, which no search log resembles. Sessions were added.
- Researchers first drew persons as catalogs do, and only 49 to 55% of the answers had several sources. They now take the most famous of three draws.
- A search for the letters between two persons is still empty in two thirds of the cases.

## Limits

- Members hold megabytes, not gigabytes, and all use SQLite. Words are synthetic, and have no grammar.
- An item is in one member only. Hierarchies have two levels, and there is one authority file.
- One program writes all mappings, so they lose values but never mistranslate them. None is network-scoped or uses natural keys.
- Edits and writes change no answer, and so cannot show a stale cache.
- The graph's hubs and long cycles exist only at 800 peers, where these checks did not run.
