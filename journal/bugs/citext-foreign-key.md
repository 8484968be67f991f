# `citext` foreign keys lost joined rows

- **Found by:** a model testing the connectors.
- **How it showed:** `STA` did not join `StA` for a domain, or with the extension outside the search path.
- **Cause:** The type's name was tested without resolving domains, and `=` resolved to that of `text`.
- **Fix:** Domains resolve to their base type, also over `char(n)`, and the operator has the extension's schema.
- **Test:** `ServerSchemaTest.joinsRowsThatAForeignKeyLinks` and `joinsCitextKeysWhoseExtensionIsNotOnTheSearchPath`.
- **Script:** `connectors/postgres_citext_foreign_key_loses_rows.py` exits with 0, with and without `--control`.
- **Cost:** The user needs `USAGE` on the extension's schema.
