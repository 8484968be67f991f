# Two limits of large results stay open

Both follow from sending a member's result as one message. Neither gives a wrong row or a late response.

| Limit | Found by | Test, expected to fail | What would end it |
| --- | --- | --- | --- |
| Wide rows give `row_limit` below 100,000 rows, once a result exceeds 48 MiB or a sixteenth of the member's heap. | A model listing the promises | `EvaluationLimitsTest.wideRowsBelowTheRowLimitAreComplete` | Results in several messages from one snapshot, with flow control at the member, the relay and the coordinator. A higher limit would let one subquery exhaust a member's heap, and a response ends at 56 MiB in any case. |
| On a slow link, a large result delays the other results from that relay to that coordinator. | A model measuring [large messages](../large-messages.md#what-is-left) | `DispatcherTest.largeResultOnASlowLinkDelaysNoOtherQuery` | Replies that overtake each other within a stream. The wire format orders them today. |

The first is a new protocol feature, and the second is speed work: a query that the relay leaves without a reply takes another route after 300 to 1,000 ms. Neither was attempted.
