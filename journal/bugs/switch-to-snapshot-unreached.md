# A live member that restarted as a snapshot member was unreached

**Found by.** The history checker.

**Symptom.** 104 queries listed such a member as unreached for 11 s.

**Cause.** It opened its database only after it had read its manifest from the voters, although queries already found it live.

**Fix.** A live member records that in `publish.state`, and the next start opens the database at once. An empty state directory
still opens nothing.

**Test.** `PublisherTest.formerLiveMemberOpensItsDatabaseBeforeItReachesTheVoters` failed before. The checker's run was not
repeated.

**Cost.** Live members have a `publish.state`. A member that upgrades and switches in one restart lacks it.
