# The order of files decided a record's id and version

- **Found by.** A model testing imports.
- **Symptom.** A new finding aid took the ids of another. A MARC update file neither deleted nor corrected its record. `harvest-2.xml` brought back what `harvest-10.xml` had deleted.
- **Cause.** Repeated ids were numbered, and OAI-PMH records were replaced, in the order of the file names.
- **Fix.** Each pass logs its entries. `RecordIdPlan` then keeps the latest version of each record, by field 005 or the datestamp, and matches the records that share an id with the rows of the last catalog, by content. If that differs from what was written, the files are read again, since a unit's id is part of its children's. The last catalog needs no further table for this, so older ones work too. A new record's suffix is a hash, and not the number of a removed one.
- **Test.** `RefreshPropertyTest.eachUnitKeepsItsIdAndItsParent`, `latestVersionOfEachRecordWinsInAnyOrderOfFiles`, `XmlRefreshTest.appliesAMarcUpdateWithoutATimestamp` and `keepsTheRecordsOfTwoCatalogsWithOneId` fail without the fix.
- **Script.** `refresh_gives_id_to_other_record.py`, `marc_deletion_keeps_record.py` and `oai_files_resurrect_record.py` exit with 0.
- **Cost.** For 200,000 EAD units, in three alternating runs on a loaded machine, a refresh took 9.1 to 10.0 s instead of 7.3 to 8.0, and 18.7 to 20.7 s instead of 7.8 to 9.7 after a repeated id was inserted. A small file and a CSV file of 500,000 rows differed by less than the noise. A source with outdated versions, or whose repeated ids have changed their order, is read twice, and once more for each affected level. A record that shares its id gets a new suffix when its title or date changes, unless its children identify it.
- **Limit.** A record that alone has the id of a removed one cannot be told from an edit of it.
