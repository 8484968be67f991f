# A delayed change undid a later one

- **Found by.** A model testing the registry.
- **Symptom.** A `DELETE` got `outcome_unknown` in a partition. It ran afterwards, 12 s after an acknowledged `PUT` of the same mapping.
- **Cause.** Request ids order only the attempts of one request. Nothing ordered an abandoned request against the next one.
- **Fix.** Each attempt first gets a fencing token from the leader (`FencingTokens`). The leader refuses a token of another term or process, or one below
  the last that it accepted for any mapping or member that the command names. A removal also names its member's mappings. Compare-and-set on versions was rejected: a later change
  that finds nothing to do makes no version, yet must fence too. A peer also keeps retrying after its HTTP client has left, so `ChangeSender` sends changes with a common key in order.
- **Test.** `DelayedChangeTest`. Without the fix, with the first message withheld since there is no second, all six tests fail.
- **Script.** `registry/delayed_change_undoes_later_save.py` exits with 0, also with `--control`.
- **Cost.** One more round trip for each change, and its payload is sent twice. New protocol fields; no stored format changes. A change is fenced only if both its sender and the leader run this build.
