# The history check in CI tests deadlines only for hangs

- **Found by:** a model reading the tests.
- **How it showed:** `RecordedRunTest` allows responses 10 s late, and refusals and unreached peers without a cause.
- **Cause:** It shares the machine with the other tests.
- **Tried:** The limits of `verify`: 250 ms, and a cause within 2 s. The run of live members passed 22 times of 28, at load averages of 30 to 190 on 32 cores.
  The six failures came at 73 or more, and had timeouts without a cause. Four began with the cluster's first queries. Two named mostly one member, which in the kept history
  fell silent just after it had become a coordinator and a voter.
- **Status:** Open. No run on an idle machine has shown the strict limits to be reliable, so the test is unchanged. The causes that the checker accepts are unchanged too.
- **Test:** `DispatcherTest.peerThatGetsNoCpuForAMomentIsCoveredWithinALongDeadline` shows such a timeout, and is expected to fail.

`PEERS=8 DURATION=60 PHASES=databases bench/check-history`, at a load average of about 60, had 9 refusals and 16 partial answers without a cause among 3,303 queries. The peers logged them within 2 s of each other.
