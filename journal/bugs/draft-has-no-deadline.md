# A draft had no deadline

- **Found by:** a model testing the fixes of the clients.
- **How it showed:** Drafts between layouts of 6,000 to 20,000 columns took 12 to 19 s on a saturated machine. By the code, neither a timeout nor a disconnection stopped one.
- **Cause:** The drafter compares all pairs of columns, on one of two shared workers.
- **Fix:** It charges the thread's meter, which the route stops soon after 60 s or a disconnection.
- **Test:** `MappingDrafterTest.meterOfTheCallerStopsADraft`, and `CheckRoutesTest` for the route's timeout and a disconnection.
- **Script:** `load/draft_time.py` only measures.
- **Cost:** A longer draft gets 503.
