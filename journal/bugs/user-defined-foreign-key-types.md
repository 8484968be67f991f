# PostgreSQL foreign keys on user-defined types lost joined rows

- **Found by:** the model that wrote [the earlier fix](foreign-key-types.md), as a lead.
- **How it showed:** On real processes, a join was `complete` and empty for a composite type, a user-defined range and an array of a domain whose equal values differ in spelling, and for the `time` `24:00` that references the `interval` `1 day`.
- **Cause:** A list of built-in type names decided which keys read in their parent's spelling.
- **Fix:** `pg_type` adds those kinds of type, and `time` to `interval` is listed.
- **Test:** Four cases of `ServerSchemaTest.joinsRowsThatAForeignKeyLinks` failed before. `joinsATimeThatReferencesAnInterval` has the last.
- **Script:** `foreign_key_leads.py composite user_range domain_array time_interval`.
- **Cost:** These keys cost a lookup for each row. Not timed.
