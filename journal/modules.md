# Maven modules, and the stock picocli jar

## Problem

At `147c370` the project was one Maven module. `source` had 77 files, `rewrite` 59 and `cli` 54, and 9,644 lines of test tooling,
with a fault injector that erases state, were in every peer's jar. Only `ArchitectureTest` kept the layers apart.

## Decision

`2684bc5` split it into modules, which [Architecture](../docs/architecture.md#modules) lists. Test fixtures are shared
through test jars. The tooling is `lib/tools/peerquery-testing.jar`, which the launcher adds for `generate`, `history` and
the benchmarks only. No other division was built.

## picocli

picocli is published as Java 5 class files, which the ahead-of-time cache of JDK 25 excludes. Up to `147c370`, its last
commit, the build therefore recompiled picocli's source ([feature timings](feature-timings.md#the-start-of-a-command)). That took 65 lines of
the POM, and the tests ran another jar than users did.

`peerquery query` of 50 rows against a mock peer, in milliseconds. Each figure is the median of 9 commands, in three
rounds in which the builds alternated. The 32-thread machine had a load average of 46 to 51, so only the ratios carry over.

| Build | Wall time | CPU time |
| --- | --- | --- |
| `147c370`, with the recompiled picocli | 579, 593, 628 | 1,138, 1,069, 1,116 |
| Modules and the stock jar | 749, 753, 823 | 1,244, 1,273, 1,279 |
| The same, cache created with `-XX:-AOTClassLinking` | 744, 775, 759 | 1,250, 1,200, 1,273 |

A command takes 27 to 31% longer. The first two rows differ in more than picocli, but the recompilation alone had gained as much.
The third row was a wrong guess: without class linking the cache still excludes picocli. The stock jar stays, because peers
and HTTP clients do not pay this, and all other classes still load from the cache. `DocumentationTest` had required
`picocli.CommandLine` in the cache. It now runs with `-XX:AOTMode=on`, which fails if the cache is unusable, and requires our own classes.

## Parallel tests

`bin/check` starts one test JVM for every four cores. The first run with three JVMs failed three registry tests on ports that
were in use: each JVM began at a port derived from its process id, 20 ports apart, and used hundreds. A check that a port is free
does not help while a test's peer is down. `TestPorts` now reserves blocks for each JVM by listening on a lock port.
`UpgradeTest` keeps the ports 19900 to 19907 of its stored log, so two checkouts cannot run it at once.

## One pool for all tests

The full check took 14 to 17 minutes on 32 cores. Maven runs a module's tests before it compiles the next module, and the test jars make the
modules nearly a chain. So the time was the sum of each module's slowest class, with most JVMs idle, and the console's tests came after all that.

| Change | Effect |
| --- | --- |
| The profile `all-tests` runs every module's tests in the JVMs of `testing` | No module waits for another's tests. A failure also no longer skips the later modules. |
| From nine cores, the console's tests run beside Maven | They took 129 s, in which Maven mostly compiles. |
| The reference evaluator caches the words of a text | `AnswerOracleTest` took 72 s with the same seeds and queries; it had taken 200 to 400 s. Half of its profile had been `MATCH`, which tokenized the text and the pattern for each combination of joined rows. |

With all three, one run took 11 min 37 s with three JVMs, on 12 cores that other builds shared. The first two were not timed apart, and no run
used 32 cores. The 1,872 tests add up to about 1,500 s. The longest classes are `DocumentationTest` (158 s) and `AddressCommandTest` (127 s), so eight
JVMs need no class to be split. What remains of `AnswerOracleTest` is mostly seed 13, and the second chase that counts need for their records.

## Package sizes

`server` had 42 files, of which 17 are now `server.http`. `transport` (46) was not split: its TLS, gateway and connection classes refer to each other through
package-private types, so subpackages would be cyclic and public. `logic` (46), `model` (45), `dispatch` (44) and `generate` (40) are not split either.
