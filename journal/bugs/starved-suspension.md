# A distant member's change lost every fencing token

- **Found by.** A model reading the fix of [delayed changes](delayed-change.md).
- **Symptom.** In the test, the target saved its mapping during each round trip of the source. The source's suspension got 503 at its deadline.
- **Cause.** Each save voids the lower tokens of that mapping, and nothing favoured a request that had lost one.
- **Fix.** The leader reserves the keys of such a request for its next attempt, for up to 3 s (`FencingTokens`).
- **Test.** `DelayedChangeTest.suspensionIsSavedAlthoughAnEditFollowsEachOfItsTokens` fails without the reservation.
- **Script.** None.
- **Cost.** An abandoned request that arrives late delays other changes of its mapping or member by up to 3 s.
