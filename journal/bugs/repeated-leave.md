# A repeated leave got 403

- **Found by.** A model running 800 peers under churn.
- **Symptom.** A leave took effect, and its client, which repeats after 503, ended with "not a member with this key".
- **Cause.** The leader recognized a retry of one request, but not a new request for the same leave. By the code, no single request ends in that error after taking effect, so a 503 presumably came first.
- **Fix.** The leader acknowledges the leave of a name that has left with that key, if its mappings are as the request asks.
- **Test.** `MembershipTest.repeatedLeaveSucceeds`.
- **Script.** None.
- **Cost.** None.
