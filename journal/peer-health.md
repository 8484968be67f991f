# One table of the peers' health, and one hedging policy

## Problem

A coordinator judged its peers in `RelayHealth`, two instances of `ReplicaSelector` and two of `Detours`. The rules for hedging were in `Delivery`, `ReplicaCalls`, `ReplicaSelector`, `RetryBudget` and `QueryBudget`.
Commit `aee44f48` is the last that has them.

## Design

`PeerHealth` has all of that state, with one injected clock. `DetourProber` only sends probes, and one detour serves both the direct and the relayed route. `HedgePolicy` has the delays, the rule that
only a few calls may be slow, and the budget. The behaviour is meant to be the same, so nothing was timed. The fault tests of `DispatcherTest` and `ReplicaCallsTest` kept their limits. The code is no shorter.

| Not merged | Why |
| --- | --- |
| One verdict for each peer | A replica that loses a hedge after 30 ms would lose its group as a relay. Its summaries would move to a mirror, which would build the filters again. The table has a column for each job. |
| The budget for the relays' hedges | A silent relay holds a hundred targets of each call, so its first 300 ms would empty the bucket. It is avoided after one hedge anyway. |
| The two timers | A replica's hedge doubles its delay and is finally forced. A relay's must never be forced, since the last route is the coordinator itself. |
| `FailureDetector` | It belongs to the transport, which the registry uses too. `PeerHealth` reads its verdict. |
| `CoordinatorRanking` | It runs at the asking peer, on other threads. |
| `CircuitBreaker` | It runs at the member, and judges its own database. |
