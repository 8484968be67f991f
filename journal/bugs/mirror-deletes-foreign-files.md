# A starting peer deleted foreign files under `mirrors/`

**Found by.** A model testing the operator's tools.

**Symptom.** With `mirrors` linked to a data disk, the peer deleted its own database. An unreadable `lost+found` there kept it
from starting.

**Cause.** Each subdirectory counted as an owner's store, and all its files as copies.

**Fix.** A store touches only files with the names that it creates, and only readable directories with such files are loaded.

**Test.** `MirrorServiceTest.mirrorDeletesOnlyItsOwnFiles` failed before. `tools/mirror_cleanup_deletes_foreign_files.py` and
`tools/lost_found_in_mirrors_stops_peer.py` exited with 0 after the fix, with and without `--control`.

**Cost.** None.
