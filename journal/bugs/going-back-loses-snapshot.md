# Going back to 597893b4 lost a member's snapshot

- **Found by.** A model testing the operator's tools.
- **Symptom.** The manual forbade going back only for voters. An ordinary member that did so could not read its overlay, and with a view it did not start.
- **Cause.** Overlays and `accepted-layout.json` are written in the new format, whatever the minimum release.
- **Resolution.** The code is unchanged: 6a31a825 has already written those files, and 597893b4 cannot be taught to read them. The manual and both releases' upgrade notes now say that no member may go back.
- **Test.** None.
- **Script.** `going_back_loses_snapshot.py`, which accepts that sentence.
- **Cost.** A failed upgrade must be repaired forwards.
