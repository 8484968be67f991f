# The text of a PostgreSQL composite value changed at the upgrade

- **Found by.** A model testing the operator's tools, as a lead.
- **Symptom.** At a server in Europe/Berlin, 0.2.0 gave `(x,"2020-01-01 00:00:00+00")`, and this release gives `(x,"2020-01-01 01:00:00+01")`: the same instant.
- **Cause.** Sessions have the server's time zone, so that no view ends an embargo early. The upgrade step named only ranges and arrays.
- **Fix.** The upgrade step names composite values too; the code is unchanged. PostgreSQL formats them only in the zone of the session. Switching that within a statement was not built: the server inlines views, so their expressions could run in UTC again.
- **Test.** None.
- **Script.** `composite_text_changes_at_upgrade.py` shows both texts.
- **Cost.** A search for the exact text of such a value must change.
