# Saved drafts lost or invented values, and two warnings were missing

A model testing the mappings found these. Each answer was `complete`.

| Symptom | Cause | Fix | Script |
| --- | --- | --- | --- |
| Relayed letters lost their senders. | The draft left `letter_id` NULL, and no check read a key's arguments. | The draft makes a key from it. `blocked_relay` names a key that an incoming mapping leaves NULL. | `checks_miss_null_key.py` |
| The peer's name became the holder. | It had no mark of a guess. | It has one, so `--save` refuses. | `draft_saves_invented_holder.py` |
| A filter on a flag dropped relayed rows. | A copy passes on NULL, and not the default. | The draft adds a rule for rows with the default. A written copy gets `blocked_relay`. | `draft_loses_default.py` |
| `WITHIN` missed the source. | The ancestors were drafted only for surrogate keys. | They get the keys of the rows, of either kind. | `draft_omits_ancestors.py` |
| Relayed letters got the wrong holder. | `stamped_literal` skipped code tables. | It covers a code, and a value of an unjoined code table. | `stamped_holder_has_no_warning.py` |

- **Tests.** `AdviceTest`, and `KeyCheckTest.warnsOfAKeyFromAColumnThatAnIncomingMappingLeavesNull`.
- **Not covered.** Saved drafts stay as they are, and `network check` warns of two of these. `network reach` follows values and not keys, so it still says that an unlinked sender arrives.
- **Cost.** A draft has up to seven more rules for a table with three defaults.
