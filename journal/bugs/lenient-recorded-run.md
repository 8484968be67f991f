# The history check in CI tested deadlines only for hangs

- **Found by:** a model reading the tests.
- **How it showed:** `RecordedRunTest` allowed responses 10 s late, and refusals and unreached peers without a cause.
- **Cause:** It shared the machine with the other tests.
- **Tried:** The limits of `verify`, 250 ms and a cause within 2 s, beside other work. The run of live members passed 22 times of 28, at load averages of 30 to 190 on 32 cores.
  The six failures came at 73 or more, and had timeouts without a cause. Two of them were [a member that fell silent for a moment](healthy-peers-time-out.md).
- **Fix:** The test has those limits, and no warm-up. Its tag `exclusive` makes `bin/check` run it after everything else. With fewer than 16 cores it still checks the
  deadline, but only counts the events without a cause.
- **Test:** `RecordedRunTest` passed four times of four at a raised scheduling priority, at load averages of 21 to 81. It has no script.
- **Cost:** CI takes one to two minutes longer.
