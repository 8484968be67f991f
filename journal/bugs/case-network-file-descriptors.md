# The test of all cases ran out of file descriptors

- **Found by.** The full check.
- **Symptom.** The last cases of `CaseNetworkTest` failed with "Too many open files", or got no response, in some runs.
- **Cause.** Its 725 peers share one JVM, and had 19,996 descriptors at a limit of 20,000. Of those, 12,622 were sockets. The test was near that limit at 6a31a825 too; the counts were not compared.
- **Fix.** The test runs the same cases and assertions in two networks. It asserts that each still has the 256 mappings from which coordinators prepare plans.
- **Test.** `CaseNetworkTest` itself.
- **Script.** None.
- **Cost.** No test has a network of over 700 real peers any more.
