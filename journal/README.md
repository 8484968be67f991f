# Journal

Each file records one design decision: the problem, the options that were tried with their measurements, and the choice. An entry describes the code of its time.
[bugs/](bugs) has a write-up of each bug, or family of bugs. Those that are open say so.

## Meaning of queries and mappings

- [Semantics and mapping language](semantics.md)
- [The SQL parser](sql-parser.md)
- [Record keys](record-keys.md)
- [Record identity, and keys by row](record-identity.md)
- [Accepting finite cycles, and exact fractions](finite-cycles.md)
- [Refusing recursive cycles](recursive-cycles.md)
- [Checks on mappings](mapping-checks.md)
- [Refusing wrong mappings with sample records](refusals.md)
- [Uncertain dates](periods.md)
- [Word search and counts](word-search-and-counts.md)
- [Tracing a row, and counts in the console](row-trace-and-counts.md)
- [Showing whose rows arrive](reach.md)
- [Departures, broken rules and suspensions](graph-maintenance.md)
- [What changes a layout](layout-changes.md)
- [What `peer init` drafts](drafts.md)
- [The reference evaluator and the random network test](reference-evaluator.md)
- [More spellings of periods](period-spellings.md)
- [Rows keep passing through a changed layout](retained-layouts.md)
- [SEARCH and the search box](search.md)
- [Hierarchies](hierarchies.md)
- [Drafts from meanings](draft-meanings.md)
- [Where columns arrive, and what a repair would regain](losses.md)

## Planning

- [The planner](planner.md)
- [The factor planner](factor-planner.md)
- [The speed of a warm search](planner-speed.md)
- [A search over numbered features](feature-search.md)
- [How much faster the search could get](planner-bounds.md)
- [Wide plans](wide-plans.md)
- [Repairing plans after an edit](plan-repair.md)
- [What the back edges of a ring cost](ring-cost.md)
- [The chase as a fallback](chase-fallback.md)
- [A search on packed memos, with a lazy last step](packed-search.md)
- [Fewer goals, fewer unfoldings, and the memo budget](fewer-goals.md)
- [Letting the located records decide the tests](data-first-search.md)
- [The cost of planning on a real stream](planning-cost.md)
- [Plans projected from one wide plan of each asker](shared-plans.md)
- [The searches of a whole stream](search-stream.md)
- [Wide plans before the first query](prepared-plans.md)

## Execution

- [Evaluating goals on fetched records](records.md)
- [A record cache at the coordinator](record-cache.md)
- [Relays and the batch interval](dispatch.md)
- [Screening at the coordinator, and routing to snapshots](routing.md)
- [Predicting results at the relay](predicted-results.md)
- [Shared goals and shared lookups](shared-lookups.md)
- [Filters of semi-joins](semi-join-filters.md), which [requested filters](routing-index.md) replaced
- [The cost of a subquery at an ordinary peer](subquery-cost.md)
- [Execution on the hard generator](hard-execution.md)
- [Joins across peers](joins.md)
- [LIMIT without shipping whole tables](top-k.md)
- [Heavy queries](heavy-queries.md)
- [One state of each peer](read-consistency.md)
- [The cost of listing coverage](coverage-cost.md)
- [The tail of live execution](tail-latency.md)
- [Caches under the members' writes](writes.md)
- [Weak members](weak-members.md)
- [Failure detection](failure-detection.md)
- [One table of the peers' health, and one hedging policy](peer-health.md)
- [The fixed cost of a query](query-overhead.md)
- [Why so many members get a fetch](candidates.md)
- [The cost of a record fetch at a member](member-fetch.md)
- [A record cache that holds the working set](compact-cache.md)
- [Fetching a value once for two coordinators](record-sharing.md)
- [Records and filters that outlast a commit](live-commits.md)
- [The last step without a subquery](last-step.md)
- [Copies of small tables at the coordinator](table-copies.md)
- [Which members a query asks](routing-index.md)
- [The tail and the cost of live members](live-tail.md)
- [What members cost once their tables are copied](member-costs.md)

## Coordinators and clients

- [Coordinators](coordinators.md)
- [Choosing a coordinator](coordinator-choice.md)
- [Admission control](admission.md)
- [Shares of the load for tokens](client-shares.md)
- [One memory budget](memory-budget.md)
- [The heap of a coordinator](coordinator-heap.md)
- [Late responses](deadlines.md)
- [Confirming the version of a query](version-confirmation.md)
- [The HTTP server](http-server.md)
- [The PostgreSQL protocol](postgres-protocol.md)
- [The web console](console.md)
- [Types in queries on the system catalogs](catalog-types.md)
- [Export](export.md)

## Databases and snapshots

- [Evaluating goals in Java over single-table probes](engine-independence.md)
- [Foreign keys that the database links and we did not](foreign-key-equality.md)
- [Change tokens for database servers](change-tokens.md)
- [Fewer and cheaper statements on a server](server-statements.md)
- [Server settings that change a result](server-settings.md)
- [Reading SQLite without a trace](sqlite-presence.md)
- [Oversized values on database servers](oversized-values.md)
- [Databases of 2 GB](large-databases.md)
- [The snapshot store](snapshot-store.md)
- [Manifests and mirrors](mirrors.md)
- [When a view is still the accepted one](view-acceptance.md)
- [Importing CSV files without guessing](csv-import.md)
- [Spellings of foreign keys that no lookup settles](foreign-key-spellings.md)
- [Importing standard formats](standard-formats.md)
- [Publishes that follow the change](snapshot-overlays.md)
- [Word search in a live SQLite database](live-words.md)
- [Loading a snapshot without SQL](snapshot-bulk-load.md)
- [Indexes of converted values](value-indexes.md)
- [Pages and counts at a member of 2 GB](large-pages.md)
- [Copies, background work and counts at a member of 2 GB](large-members.md)

## Registry and transport

- [The Raft library, and what had to be built around it](raft-library.md)
- [Voters that resume by themselves](voter-recovery.md)
- [Queries while a voter fails](voter-loss.md)
- [Why a start without witnesses waits for all five voters](start-without-witnesses.md)
- [Filling roles from volunteers](roles.md)
- [Members without an inbound port](gateways.md)
- [The cost of a message, and the trust model](transport.md)
- [Large messages between peers](large-messages.md)
- [Wire format: Protocol Buffers in place of hand-written codecs](wire-format.md)
- [One minimum release for the network](minimum-release.md)
- [A running majority survives the loss of a site](site-loss.md)
- [Revocations of personal tokens are log entries](token-revocations.md)
- [Spreading roles and copies over sites](sites.md)
- [Reads without a majority of the voters](stale-reads.md)
- [Edits do not block other changes](change-queue.md)

## Measurements and tests

- [The baseline](baseline.md)
- [800 peers on one machine](scale.md)
- [One JVM for each of 800 peers](peer-jvm.md)
- [Real machines](real-machines.md)
- [Snapshots on real machines](snapshots-on-machines.md)
- [The query engine on 200 small machines](engine-on-machines.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Runs on the first generator](simple-benchmark.md)
- [A generator that does not share the planner's habits](hard-generator.md)
- [How the benchmark knows the right answers](benchmark-oracle.md)
- [A fair comparison with postgres_fdw](postgres-fdw.md)
- [Each feature's time through HTTP, the command line and the console](feature-timings.md)
- [The history checker](history-checker.md)
- [The final check of the record engine](final-check.md)
- [The four catalog systems as an example](catalogs-example.md)
- [Benchmarks on networks without an oracle](query-file-benchmark.md)
- [The first runs of the new engine on a cluster](first-engine-runs.md)
- [Runs of release 0.2.0 and its fixes](runs-of-0.2.0.md)
- [The runs at 800 peers after the first engine runs](second-engine-runs.md)
- [The runs at 800 peers that first held the rate, and the new seeds that did not](third-engine-runs.md)
- [The runs at 800 peers with table copies and prepared plans](fourth-engine-runs.md)
- [The first run on a fourth network](fourth-network.md)
- [The regression scripts and an upgrade on the final code](final-scripts.md)

## Project

- [Maven modules, and the stock picocli jar](modules.md)
- [The caveats of the manual of 0.2.0](caveats.md)
- [Leads that nobody has followed up](untried-leads.md)
- [The time of the full check](ci-time.md)
- [A shorter manual](manual.md)
- [A fifth network, written without sight of the engine](fifth-network.md)
- [Why some seeds needed subqueries, and why their searches are large](uneven-networks.md)
