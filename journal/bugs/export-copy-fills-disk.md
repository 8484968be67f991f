# The copy of an SQLite file filled the state directory's disk

- **Found by:** a model testing the [publish from a copy](rollback-journal-blocks-publish.md).
- **How it showed:** With a file of 306 MB and 206 MB free, each publish brought the free space to 0 three times, below a voter's reserve. With 3 MB more than the file's size, the copy left no room for the diff.
- **Cause:** The copy has the size of the whole file, with its unpublished tables, and was written until the disk refused it.
- **Fix:** It is made only if 128 MiB stay free, as with a mirror's copies. Otherwise the export keeps its lock, as in 0.2.0.
- **Test:** `OptimisticSessionTest.fileLargerThanTheFreeSpaceIsNotCopied` failed before.
- **Script:** `copy_fills_disk.py` samples the free space of a tmpfs during such a publish.
- **Cost:** An often written file with a slow export cannot be published with less free space. Not timed.
