# `peer init` left two more kinds of key unscoped

- **Found by:** a model testing the fixes of keys and layouts.
- **How it showed:** Two archives' rows crossed under unedited drafts if (a) a small letter table had a composite key and 20 pages for each letter, or (b) the key held URIs such as `http://atom/item/1`.
- **Cause:** (a) A table that is merely proposed as a code table got no scope. (b) Only `localhost` and `127.` counted as private hosts.
- **Fix:** (a) A table whose key needs a scope is proposed as a code table only if its name suggests one. (b) IP addresses, names without a dot and private suffixes such as `.local` count as private.
- **Test:** `ConfigDraftTest.scopesTheKeyOfFewLettersWithManyPages` and `scopesTheUrisOfAPrivateNetwork`.
- **Script:** `init_leaves_small_table_unscoped.py` exited with 1, and now exits with 0, also with `--control`. `probe_drafts.py` showed (b), and no longer does.
- **Cost:** Fewer proposals for `code_tables`.
