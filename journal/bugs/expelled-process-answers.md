# An expelled process that was cut off answered for its successor

- **Found by.** The model that fixed [the case of a process that knows of its leave](departed-process-answers.md). A model testing that fix showed it on real processes.
- **Symptom.** A relay and a member were cut off from the voter. The member was expelled, and another server joined under its name. All 54 answers of the next 12 s were `complete`, with the expelled server's rows.
- **Cause.** A call named a peer only by name, and the relay resolved that in a directory which no query confirms. A coordinator's directory can trail its graph too, since it fetches them separately.
- **Fix.** Each relayed target has a hash of the key in the caller's directory. A relay with another key fails the target, before it uses its cache, and refreshes its directory. The coordinator then takes a detour.
  A coordinator lists a name that has passed to a new member as `unreachable` until its own directory has that member.
- **Limits.** A relay or coordinator of 0.2.0 ignores the field.
- **Test.** `DispatcherTest.relayWithAnOlderDirectoryDoesNotAskTheFormerHolderOfAName`. `NetworkViewTest` covers the coordinator's part, which came from reading the code.
- **Script.** `stale_relay_reads_expelled_member.py`.
- **Cost.** Five bytes and two lookups in the directory for each relayed target. Not timed.
