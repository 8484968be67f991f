# One member's slow link blocked the replies of healthy members

- **Found by:** a model testing the core.
- **How it showed:** A query for 18 MB of a member with an uplink of 2 Mbit/s timed out. For 73 s, other members' replies over 64 KiB were then `timeout`. If one of those was the only voter, every query got 503.
- **Cause:** `ReplyBudget` reserves a reply's whole length until its last byte. The next reply that did not fit blocked its connection, and all later large replies.
- **Fix:** While others wait, a reply that has taken 100 ms moves to a second budget: an eighth of the heap, at most 96 MiB.
- **Test:** `SlowReplyTest.slowReplyBlocksNoOther`.
- **Script:** `slow_member_blocks_replies_of_healthy_members.py` passes, also with `--voter`. The healthy member's 18 MB took 0.8 s.
- **Cost:** That much more memory at worst. Not timed otherwise.

## Open: slow replies beyond the second budget

Those still block the others, so `severalSlowRepliesBlockNoOther` is expected to fail. Closing their connections was not tried: the transport cannot tell whether a query still waits for a frame of a stream,
so a long query over several slow links could never finish. Cancelling a started frame needs a change of the wire format.
