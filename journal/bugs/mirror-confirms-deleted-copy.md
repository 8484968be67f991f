# A mirror confirmed a copy whose file was gone

**Found by.** A model testing snapshots and mirrors.

**Symptom.** After `mirrors/` was deleted under a running mirror, publishes still listed it, and the owner could not fetch its
snapshot after losing its disk.

**Cause.** The mirror consulted only the store's map in memory.

**Fix.** A staging verifies the checksum of an existing copy, and fetches it again if that fails. Each poll verifies a file whose
modification time has changed, which includes a missing one.

**Test.** `MirrorServiceTest.publishListsNoMirrorWhoseFileIsDeletedOrDamaged` failed before.
`snapshots/mirror_confirms_deleted_copy.py` exited with 0 after the fix, with and without `--control`.

**Cost.** A mirror reads its copy once for each publish of unchanged rows.
