# A replaced mirror was dropped before enough others had a copy

- **Found by.** The [models of the mirrors](untested-mirror-faults.md#the-models).
- **Symptom.** With two mirrors, a replacement left one copy besides the owner's, and the returning mirror erased its own. A delayed report could also list a holder without a copy, for which the last true one was dropped.
- **Cause.** The supervisor kept a replaced holder only if no other was listed, and trusted that list.
- **Fix.** It asks the remaining holders. One counts if it has the file and the same revision of the manifest, and replaced holders stay until those reach the owner's count. A mirror that supervises may keep them too.
- **Tests.** `MirrorServiceTest.replacedMirrorOfTwoKeepsItsCopyUntilBothOthersHaveOne` and `delayedReportOfAnErasedCopyDropsNoHolder`. There is no script, and the models were not repeated.
- **Cost.** One probe, with a new field, for each holder during a replacement. While the owner is down, a replacement waits for upgraded voters. With `mirrors: 8` there is still no room for a replaced one.
