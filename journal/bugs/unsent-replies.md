# Replies that nobody read filled the heap and blocked slow links

- **Found by.** Models testing the limits of memory, and the core over slow links.
- **Symptom.** A paused asking peer ended its coordinator in 12 s. At 2 Mbit/s, a member was `timeout` for 42 s after one large query had ended. At 4 Mbit/s, the scans for table copies caused such outages again and again.
- **Cause.** A response entered `SendQueue` without a bound, no budget counted it, and nothing removed it. All results of a stream shared one lane, so no small one overtook a large one. A scan that timed out was repeated at the same rate.
- **Fix.**
  - Unsent bytes count in the queries' memory. A response of over 256 KiB gets `overloaded` once its queue is full and all queues hold a quarter of that memory.
  - A result of over 128 KiB has a lane of its own.
  - A reply is dropped at its cancellation, or 1 s after its timeout. The new frame `ABORT` ends one that has begun.
  - Each scan that times out doubles the fetches before the next.
- **Test.** `UnsentReplyTest`, the seeded `SendQueueTest.discardedLanesDisturbNoOtherAndFreeTheirBytes`, and `DispatcherTest.largeResultOnASlowLinkDelaysNoOtherQuery`, which was expected to fail.
- **Script.** `paused_asker_crashes_coordinator.py`, `cancelled_result_blocks_slow_link.py` and `table_copy_blocks_slow_link.py` exit with 0.
- **Cost.** A new kind of frame. A receiver below release 2 still gets the rest of a reply that has begun. A paused receiver holds up to a quarter of the queries' memory and one reply until their timeouts. A scan still uses the link for up to 5 s.
