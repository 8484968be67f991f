# A key that alone linked joined rows was accepted without `SET KEYS`

- **Found by:** a model testing [an earlier fix](key-between-joined-rows.md).
- **How it showed:** Two rules made `MAKE_KEY('l', l.box)`, and one or both wrote only columns of joined tables. If the sample missed the repeated box, the save passed and the answers crossed two letters.
- **Cause:** The test for an ambiguous key read only the columns of the key's own row. The first wider test also refused a person who is keyed by name, and was withdrawn.
- **Fix:** Each split that `SET KEYS BY ROW` honours is ambiguous without `SET KEYS`, unless the key stands for its value: a rule writes that value alone, as the row of a person, or it is a natural key without `peer_scoped`.
  Both remedies save. None of about 7,900 generated, example and case mappings is newly refused.
- **Left, with a proof:** A letter that is written with only its box has the same rules and layouts as a box with its code, up to names. One must be refused and the other accepted, so no test of the rules decides it; only the sample can.
  `KeyCheckTest.refusesAKeyThatLinksJoinedRowsToALetterWithOnlyItsBox` is expected to fail.
- **Test:** `KeyCheckTest.refusesAKeyThatAloneLinksColumnsOfJoinedRows` and `refusesAKeyThatAloneLinksAColumnOfItsRowToAJoinedOne`.
- **Script:** A save of such a mapping on processes, with the equal boxes beyond the sample, passed before and is refused now.
- **Cost:** Such new mappings need `SET KEYS`. Not timed.
