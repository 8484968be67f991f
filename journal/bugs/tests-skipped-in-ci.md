# CI skipped tests silently if a tool was missing

- **Found by:** a model reading the tests.
- **How it showed:** If Firefox, LibreOffice or promtool failed to install, their tests were skipped and CI passed.
- **Cause:** Only the database servers were required under `CI`.
- **Fix:** With `CI` set, each of them is required.
- **Test:** With `CI=true` and neither program on `PATH`, `findOptionalProgram` throws. There is no script.
- **Cost:** None.

Two skips remain on purpose. `LettersExampleTest` needs third-party letters that the repository does not contain, and the test of a peer under another user needs root.
