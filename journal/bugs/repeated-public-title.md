# A public search with a repeated title ran the first search

- **Found by:** a model testing the clients.
- **How it showed:** Two public searches had the title "Letters". The second form, with the field Addressee, gave the letters from that person as `complete`.
- **Cause:** A request names its search by title, and only the console's script numbered repeated ones.
- **Fix:** The peer numbers them, for the console and among the public searches. A link to the first keeps working.
- **Test:** `PublicSearchRoutesTest.eachListedTitleRunsItsOwnSearch`.
- **Script:** `public_search_with_repeated_title.py` exits with 0.
- **Cost:** `/v1/searches` lists the numbered title.
