# A query that waited for a silent member missed its detour

- **Found by:** a model reading the [wait for a silent member](brief-silence-in-long-query.md).
- **How it showed:** A relay could not reach a member. A long query waited there, and then listed the member as unreached, although later queries had covered it through a detour.
- **Cause:** A subquery chose its route only when it was sent.
- **Fix:** After a link failure, `TargetRouter` sends it through a detour that was found since. Requests for a shared snapshot are excepted, because they must not arrive twice.
- **Test:** `DispatcherTest.subqueryTakesADetourThatIsFoundWhileItWaits`. Not run on real processes.
- **Cost:** Not timed. The query still waits at the first relay.
