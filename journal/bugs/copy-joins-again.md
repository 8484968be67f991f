# A copy of a 0.2.0 directory passed the check through `peer join`

- **Found by.** A model testing the fix for [copies without a location](copy-without-location.md).
- **Symptom.** A staging copy got its own address through a repeated `peer join` while the original was paused. Its rows came back as the member's, in a `complete` answer.
- **Cause.** Only `peer run` compared the address of a directory that never had a `location`. `peer join` saved the new address, and wrote that file.
- **Fix.** `peer join` makes the same comparison.
- **Test.** `AddressCommandTest.copyFromBeforeTheUpgradeDoesNotJoinWithAnotherAddress` fails without the fix.
- **Script.** `copy_of_previous_release_joins_again.py` exits with 1 before the fix, and with 0 after it.
- **Cost.** A member that changes its address with `peer join` before its first start on this release must delete `location` once.
