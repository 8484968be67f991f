# A paused relay used up the time of healthy peers

- **Found by:** the history checker: `PEERS=10 SEED=7 DURATION=100 SNAPSHOTS=1 PHASES=snapshots bench/check-history`, on a saturated machine.
- **How it showed:** While one of two relays was paused, answers listed healthy members as `timeout` 13 times, and queries took 0.6 s or more.
- **Cause:** Load raises the silence limit by up to 3 s. Until then each sweep and each round went to the paused relay again, and waited for its own hedge.
  Also, a hedge that was skipped because both relays were silent at that moment was never sent. That second cause is from reading.
- **Fix:** All calls avoid a relay from its first hedge until it replies, and it is probed twice a second. A skipped hedge is considered again every 100 ms.
- **Test:** `DispatcherTest.silentRelayIsAvoidedUntilItReplies` and `silentRelayIsHedgedAlthoughTheOtherWasSilentAtFirst`.
- **Real processes:** With a silence limit of 3.45 s, joins took 0.72 s throughout a pause. They now take 0.4 s at its start, and then 0.02 s. One rerun of the check had no violation, under another load.
- **Cost:** The other relays carry a silent one's calls meanwhile. Not timed in a large or overloaded network.

The failing run also had five refusals without a cause, while a version took 1.3 s to load. That delay is not explained.
