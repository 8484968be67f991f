# Edits do not block other changes

## Problem

The leader validated all changes in one queue, and the check of an edit reads sample rows from members. Behind 50 edits an invitation waited 26 s, as a withdrawal would. On saturated cores most edits timed out as `outcome_unknown`.
A mirror with a stalled disk delayed its owner's publish by 32 s.

## Options

| Option | Finding |
| --- | --- |
| Check an edit before the queue, and repeat that if a mapping that it read has changed | Not built. The compiler is not thread-safe, and two edits can together close a refused cycle, so the read set would have to cover paths. |
| Strict priority for other changes | Not built. The publishes of 800 starting members would starve edits. |
| **Two queues whose batches take turns** | Another change waits for one batch of edits: 100 ms, or one check if that takes longer. |

The leader keeps a moving average of an edit's time, and refuses with 429 a waiting edit whose turn would come after its deadline. A repeated request is never refused, since its first attempt may be saved.

An update of a snapshot now waits 5 s for its mirrors instead of 30 s, plus the time for its size. A first snapshot withdraws nothing, and waits as before. Progress was no usable signal:
a mirror that builds indexes and one that is stalled in a sync both send nothing.

## Measurements

70 peers with snapshots on shared cores, 50 edits at once and an invitation 2 s later, one run of each. The invitation took 23.5 s at `ece584dc`, and 0.58 s after the change.
All edits were saved in both runs, so only `ChangeQueueTest` covers the refusal.
With a stalled disk at a mirror, a publish among 40 peers took 8.2 s, against the 32 s of the stress report.
