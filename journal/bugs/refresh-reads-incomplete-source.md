# A refresh read another source than the member's, or only a part of it

- **Found by.** Models testing imports and the operator's tools.

| Symptom | Cause | Fix | Script |
| --- | --- | --- | --- |
| A publish undid the import of a newer export. | The command ignored an existing `source`. | It refuses other files or options, and prints the lines for `source`. Rewriting the file would not reach a running peer. | `publish_reverts_new_import.py` |
| Over 1,000 named files were never read again. | They got a comment instead of `source`. | They become a pattern where that is exact, and are listed otherwise. | `many_files_get_no_source.py` |
| A link to a missing share withdrew its records. | Listings dropped what was no regular file. | The refresh fails. | `refresh_withdraws_unreadable_link.py` |
| Records were omitted without a note. | Five readers skipped silently. | Each is noted. A file that is newly empty, or lacks its next page, fails a refresh that would lose records. | `import_omits_records_without_note.py` |
| Drafts and suppressed records were published. | Only `audience` counted. | The markers of AtoM, Koha and FOLIO count too. | `draft_description_is_published.py` |
| An import that exited late emptied the next one's catalog. | `deleteOnExit` ran after the lock was released. | The hook deletes the file only under the lock. | `exiting_import_empties_next_catalog.py` |
| An upgrade did not read unchanged files again. | The release was taken from a jar whose version has no commit. | It is `Release.VERSION`. | None; read in the code |
| Under systemd each refresh failed. | `ProtectSystem=full` covers `/etc/peerquery`. | `ReadWritePaths`. systemd itself was not run. | `systemd_unit_blocks_source_refresh.py` |

- **Test.** `XmlRefreshTest` fails in each case without the fix. The last two rows have no test in the repository. The scripts exit with 0.
- **Cost.** An import with other files needs an edit of `source` first. A catalog that is moved over the old one is still replaced from `source`, so the command no longer advises that.
