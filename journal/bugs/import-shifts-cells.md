# `peer import` shifted cells after an unquoted comma

- **Found by:** a model testing the operator's tools.
- **How it showed:** `1791,Schiller, Friedrich,Jena,` under four names stored the place `Friedrich`.
- **Cause:** Empty last cells were not counted.
- **Fix:** The import stops if only some rows have cells beyond the header's.
- **Test:** `PeerImportCommandTest.ambiguousFileIsRefusedWithTheOptionThatSettlesIt`.
- **Script:** `operations/import_shifts_cells.py` exits with 0, with and without `--control`.
- **Cost:** A file with uneven closing delimiters needs `--quoting`.
