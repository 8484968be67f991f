# A restored snapshot left its old base file, with withdrawn rows

- **Found by.** A model testing large members.
- **Symptom.** An overlay was damaged while its owner was down, and was fetched again from a mirror. After 11 minutes, `ID.db.base` still had a withdrawn row.
- **Cause.** The store cleaned up after replacing an open snapshot, and this one had never opened.
- **Fix.** It deletes unused base files after each added snapshot, at owners and mirrors.
- **Test.** `OverlayTest.replacementOfAnOverlayThatDidNotOpenDeletesItsBaseFile`.
- **Script.** `restored_overlay_keeps_withdrawn_rows.py`.
- **Cost.** One listing of the directory for each snapshot.
