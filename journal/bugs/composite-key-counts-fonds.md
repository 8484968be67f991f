# A composite key made letters count as their fonds, without a warning

- **Found by:** a model testing the core.
- **How it showed:** With `SELECT f.code, l.num` into the key `(fonds, num)`, three letters had the record of their fonds, and `COUNT(*)` was 1.
- **Cause:** A row has the record of the source row whose primary key comes first in its key. The contract says so, and the rule has the same form as one for a letter's pages, `SELECT l.code, p.number`, where that is right.
  So the count stays. But the promised warning `shared_record` covered only rules that fill no key.
- **Fix:** `RecordCheck` also warns here, unless the target declares the first column a foreign key.
- **Test:** `KeyCheckTest.warnsOfACompositeKeyThatGivesLettersTheRecordOfTheirFonds`.
- **Script:** `composite_key_counts_fonds_as_letters.py`, which accepts the warning.
- **Cost:** Not timed.
