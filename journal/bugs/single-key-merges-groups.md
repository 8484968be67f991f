# A lookup in a grouped MySQL view missed a row of its scan

- **Found by:** `ServerProbeTest.ofViewsThatMergeSpellings` with `-DprobeSeed=2 -DprobeValueCount=200`.
- **How it showed:** The run was refused, because the view's reads were repeated and MySQL chose other spellings. Once [they were no longer repeated](stored-view-join-fails-under-writes.md), a lookup of a space with U+0653 missed its row.
- **Cause:** Under `utf8mb4_unicode_ci`, MySQL groups that text apart from the empty one, although they compare as equal. It takes a list of one key for a constant, and then makes one group of both.
- **Fix:** A single text key for a view gets the NULL that longer lists already had.
- **Test:** `ServerProbeTest.ofAViewThatGroupsEqualTextSeparately` failed before. The run with that seed passes.
- **Script:** None. The test runs real servers, but no peer process.
- **Cost:** Not timed.
