# One network-scoped mapping failed the queries of all members

- **Found by.** A model testing everyday events at 100 to 200 members.
- **Symptom.** After one mapping was saved with `SET JOIN SCOPE NETWORK`, queries of unrelated members took seconds, and got 503 or listed all members.
- **Cause.** Each goal that passed the mapping became a root goal with a search of the whole network. With two-way links that search came back to the mapping, up to 256 times. No such plan could be shared.
- **Fix.** A result whose atoms all join on local columns matches on one path, so the union of all paths adds nothing to it. It now stays in the search, where containment prunes it (`NetworkScopeSteps`). That covered all goals of 66 of 69 random
  mappings of a `hard` network of 100 members, and of 2 of 4 in an `extreme` one. The others join on authority numbers. Past 32 large root goals at one peer, the query abandons them all, so that they send no request.
  With two-way links such an answer lists all members, so `ScopeCostCheck` refuses the save. It counts the root goals of the queries that the layouts of the target and of two distant members suggest, on the nearest 96 peers in each direction.
  The mapping of the script is of this kind. A cold leader on a busy machine needed over 10 s for that count. The nearest 6 peers are quicker, but gave over 32 goals for a mapping that has 20 in the whole network, so they decide only after a timeout.
- **Test.** `NetworkScopeCostTest` counts the root goals, and fails without the fix. `ScopeCostCheckTest` has two refused and two accepted mappings. `RandomNetworkTest` compares the rows with the reference evaluator. `RandomKeyChain` draws network scope on cycles again, and `RecordIdentityTest` again runs 100 seeds and accepts no partial answer;
  500 seeds gave only `complete` answers. The first 300 do so without this fix too, so an earlier change had ended those failures.
- **Script.** `network_scope_fails_queries_of_all_members.py`.
- **Cost.** A query that needs 33 to 256 large root goals is now always `partial`. Before, it was `complete` if they finished in time. The check adds up to 10 s to the save of a network-scoped mapping with over 32 peers behind it.
- **Open.** The check does not run for `mapping check` or `cluster up`, nor for an edit of another mapping, and it only warns if neither region shows too many goals in time. Such a mapping then makes each answer that needs it list all members behind it.
