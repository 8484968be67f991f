# The final check of the record engine

A model that had written none of the code ran the [history checker](history-checker.md) and read the code of the table copies. Each seed was new and ran once, and no limit was changed.

## Runs

All ran on one machine of 32 threads, beside the full CI and other builds, with members on SQLite, PostgreSQL and MariaDB. **No run had spare CPU**, so none shows the behaviour on a quiet machine.

| Seed | Commit | Members | Phases | Cores; idle; mean load | Queries | Complete | Partial | Faults | Saved edits | Publishes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 401 | `c938108c` | 16, mixed | The script's five, 80 s each, under `nice` | 8; 8%; 167 | 23,523 | 18,190 | 4,078 | 26 | 119 | 1,395 |
| 402 | `c938108c` | 16, live | The script's four, 100 s each, under `nice` | 8; 3%; 167 | 20,184 | 12,935 | 5,994 | 16 | 95 | 0 |
| 403 | `39b510d8` | 12, mixed | copies, snapshots, faults; 180 s each | 5; 5%; 163 | 38,736 | 24,800 | 6,254 | 61 | 179 | 1,481 |
| 404 | `39b510d8` | 10, live | copies, faults, roles; 180 s each | 4; 2%; 164 | 37,349 | 10,413 | 22,290 | 50 | 249 | 0 |
| 405 | `39b510d8` | 36, mixed | copies, snapshots; 230 s each | 7; 9%; 166 | 32,302 | 20,309 | 6,577 | 72 | 99 | 2,348 |
| Total | | | | | 152,094 | 86,647 | 45,193 | 225 | 741 | 5,224 |

The other queries were refused, or went to a peer that was down. The faults exclude starts, layout changes and role changes. No run has the fixes after `39b510d8`, of which the first are `9621b4a5` and `17bfc128`.
A copy of `bench/check-history` had two more phases:

- copies: `--queries 60 --writes 0 --edits 0.3 --faults 0.3 --cache-probes 3 --query-variants 5`
- roles: `--queries 60 --writes 3 --edits 0.3 --faults 0.3 --role-changes 0.1`

| Seed | Violations of 1, 2, 3 or 5 | Late responses | Longest wait | Lines that `verify` reported | Refusals without a cause | Answers with a healthy member unreached | Copy lookups | Faults at a coordinator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 401 | 0 | 0 | 2,037 ms | 386 | 348 | 27 | 103,088 | 3 |
| 402 | 0 | 0 | 1,896 ms | 1,387 | 792 | 222 | 80,936 | 2 |
| 403 | 0 | 0 | 1,883 ms | 365 | 229 | 111 | 122,991 | 12 |
| 404 | 0 | 0 | 1,894 ms | 1,599 | 1,167 | 316 | 87,800 | 13 |
| 405 | 0 | 0 | 1,896 ms | 2,029 | 1,000 | 311 | 175,184 | 7 |

The lookups are `peerquery_dispatch_copy_lookups`, polled about every 8 s, with the warm-up. Standby, prepared plans and `PeerHealth` had their triggers, but no metric was used to confirm that they acted.

## Findings

1. **Every run failed the rule of causes,** with 4,523 queries. In seeds 403 to 405, 3,124 of 3,134 began while their cores were less than 10% idle. The cores nearly always were, so that does not prove the cause.
   Seven answers of seed 405 had `rewriting_limit`.
2. **16 of those refusals say that the member's layout is not saved yet,** in seeds 401 and 405. Each of those runs had a join that ended with 503. In seed 401, the refusals came 2 to 3 s after
   `cluster start` had returned for that snapshot member, whose phase was `snapshot_missing`. It recovered. This was not traced.
3. **[A table copy could lack a row](bugs/subsumed-row-gets-another-record.md).** Reading found this, and `39b510d8` fixes it. The checker's network cannot show it.
4. **`verify` took 5 minutes and 30 GB for 36 peers,** with the default heap. A sixth of that history passed through it in under a minute with `-Xmx6g`.

## The promises and their checks

The ids are those of the list of promises that was made from the brief and the manual of `170d5c1c`. G1 to G5 are the promises of [the guarantees](../docs/guarantees.md); G1 to G4 repeat B1 to B4.
**The third column was matched by test names and text searches.** Those tests were neither read nor run for this list, and one may cover only a part of its promises.

| Promises | This record | Other tests |
| --- | --- | --- |
| G1, B1, B12: each row follows from committed data under the named version, also during an edit | Yes, without keys, network scope or `records` | `RandomNetworkTest`, `CaseFilesTest` |
| G2, B2, R2, R5: an acknowledged change, join or leave is saved, applied once and used | Yes, under kills and lost disks | `RandomFaultTest`, `DelayedChangeTest` |
| G3, B3, B11, Q1 to Q3, Q6: coverage, sources, complete and partial answers | Yes | `RandomNetworkTest` |
| G4, B4, Q9: an answer or a refusal by the deadline | Yes | `RecordedRunTest` |
| G5, S1 to S3, S5, S6: publishes, withdrawals and erasure at mirrors | Yes | `PublishClusterTest`, `RandomPublishTest` |
| B5, B8, M1: answers through chains of mappings | Yes, with one layout in several column orders | `CatalogsExampleTest`, `GeneratedNetworkTest` |
| B6, B7, B10: 800 members of 2 to 40 GB at 400 queries a second | No | **No test.** The benchmarks cover a part. |
| B9: restarts, leaves, upgrades; 1,000 machines | Restarts and leaves | `RollingUpgradeTest`. **Nothing** for 1,000 machines. |
| B13: Java | No | The build |
| Q5, Q28, R20, S11: a fault costs only its own peer's rows | Yes, as causes; not the delay of 500 ms | `DispatcherTest`, `PeerHealthTest`, `RoleOutageTest` |
| Q7, Q8, D11, D12, D17: one committed state, and no stale cache | Yes | `ReadConsistencyTest`, `LiveCommitTest` |
| Q4, Q10, Q11, Q14, Q27: excluded members, subsumption, pages, `LEFT JOIN`, named versions | For its query shapes | `RandomNetworkTest`, `RandomPageTest` |
| Q12, Q13, Q15 to Q26: SQL, functions, words, records, counts, periods, limits | No | `CaseFilesTest`, `QueryParserTest`, `ScalarsTest`, `RandomCountTest`, `DatePeriodTest`, `EvaluationLimitsTest` |
| Q29, Q30: cancellation, and planning that times out | No | `RelayTest`, `BackgroundSearchTest` |
| M2 to M8: keys, scope, code tables, defaults | No | `CaseFilesTest`, `RandomNetworkTest`, `KeysByRowTest`, `CodeRuleTest` |
| M9 to M18: refusals and warnings of a save | No | `CycleCheckTest`, `RefusalCasesTest`, `RefusalClusterTest`, `MappingCheckerTest`, `ChaseFallbackTest` |
| M19, M21, D14: `If-Match`, and layout changes | Yes; not code rows | `MappingChangeTest`, `RenamedColumnTest`, `CodeRowChangeTest` |
| M20, M22: suspension, and several mappings as one version | No | `GraphMaintenanceTest`, `MappingToolsTest` |
| R1, R7 to R9: outages of the voters, and lost or old disks | Kills, and empty or old disks; **no power loss** | `OutageTest`, `WitnessTest`, `RestoredDiskTest`, `LogStoreTest`. No test cuts a machine's power. |
| R3, R4, R6, R10: the delay of refusals and elections, forks, full voters | Only that a refusal has a cause | `VoterFaultTest`, `OutdatedRegistryTest`, `ReplicaElectionTest` |
| R11: replacing a voter under load | In seed 404 | `RandomVoterChangeTest` |
| R12 to R19: roles, leaves, retention, limits, copies, gateways | No | `RolePolicyTest`, `MembershipTest`, `ManifestHistoryTest`, `AddressCommandTest`, `GatewayTest`, `MemberRotationTest` |
| S8, S10, S13, S15: full disks, lost snapshots, lagging mirrors, switches of mode | Yes; not the timers of minutes | `SnapshotFaultClusterTest`, `MirrorClusterTest` |
| S4, S7, S9, S12, S14: a database that is down, erased bytes, schedules, mirrors' checks | No | `ServerSnapshotTest`, `PageScrubberTest`, `RefreshScheduleTest`, `MirrorServiceTest`, `MirrorCapacityTest` |
| D5: answers do not depend on the engine | SQLite, PostgreSQL and MariaDB | `ServerEnginesTest` |
| D1 to D4, D6 to D10, D13, D15, D16, D18 to D21: reading databases | No | The tests of the module `storage` |
| D22 to D24: imports | No | `PeerImportCommandTest` |
| C1 to C11: command line and HTTP | No | `ClientCommandTest`, `AnswerPrinterTest`, `PeerTest`, `TraceTest` |
| C12 to C15: the PostgreSQL port | No | `PostgresServerTest`, `PostgresClientsTest`. No test names pandas. |
| C16 to C19, X15: the console | No | Its browser tests |
| X1 to X14, X16 to X18: security | No | `NettyTransportTest`, `MembershipTest`, `PersonalTokensTest`, `PublicSearchRoutesTest`, `ClientSharesTest`, `GatewayTest`, `DatabaseUrlTest` |
| O4 to O6, O9, O18: stops, starts, a lost state, the end of refusals | Yes, as recovery after each phase | `ClusterLifecycleTest`, `SnapshotRestoreTest`, `AdmissionControllerTest` |
| O1, O7, O8, O10 to O17, O19: demo, recovery, upgrades, readiness, alerts, certificates | No | `DocumentationTest`, `SnapshotRestoreTest`, `UpgradeTest`, `PeerTest`, `RenewableTlsContextTest`, the alert rules' test |
| O2, O3: the prompt before an installation, and the systemd unit | No | **None was found.** |

Nothing in this record has a partition, a second machine, a stopped database server, or more than 64 members, above which a voter stands in for the coordinators by another rule.
