# Large answers ended coordinators, stand-ins and asking peers

- **Found by.** A model testing the limits of memory.
- **Symptom.** 150 users of a 50 MB answer from cached records ended the coordinators. The voters that stood in then exited one after another, once four of five. Eight gzip requests for 48 MB ended the asking peer.
- **Cause.** An answer was counted in only two of its stages, and there too low.
  - Results from cached records were charged 40 bytes a cell, and every text one byte a character.
  - Nothing counted rows between their dispatch and their merge, or while the JSON was written. Nor did anything count that JSON, a reply that waited for the voters, or the asking peer's copies.
  - A voter's caches and queries could take 94% of its heap, and every voter could stand in.
- **Fix.** Each stage counts in `MemoryPool.SHARED`, and hands its bytes to the next: the dispatch, `MemoryAccount`, the permit, the JSON writer, the [send queue](unsent-replies.md), `ResponseWriter` and the HTTP connection. A process that is no coordinator halves the caches and the minimum for queries. Only a minority of the voters stand in.
- **Tried.** With one limit for all large queries, the 150 users filled the pool together, and 9 answers in 56 s were complete. A query's limit now grows with what it holds, which gave 40 in 52 s. Each is one run on a shared machine.
- **Test.** `ResultCollectorTest.resultsFromRecordsAreChargedByTheBytesOfTheirTexts` and the seeded `deliveredRowsStayChargedUntilTheirQueryEnds`, `AnswerWriterTest.largeAnswersAreRefusedWhileOthersHoldTheMemoryAndSmallOnesAreNot`, `JvmProfileTest.sharesOfEachProfileLeaveRoomInItsHeap` and `StandInsTest`.
- **Script.** `cached_long_rows_crash_coordinators.py`, `stand_in_voters_exhaust_heap.py` and `gzip_answers_crash_asking_peer.py` exit with 0.
- **Cost.**
  - Concurrent large answers get 429 or `overloaded` sooner. Of 35 answers of 48 MB on eight connections, 7 were partial, where all 34 had been complete before. An ordinary peer compresses one answer of over 30 MB at a time.
  - A stand-in has half the caches, and a voter 256 MiB for queries instead of 410.
  - A network of over 64 members answers no query while all coordinators and the minority of voters that may stand in are down.
  - Long texts with a character beyond Latin-1 reach a member's memory limits at half the length.
- **Open.** A member's own limits, for evaluation, indexes and publishes, are still not reserved. They can overlap with each other and with standing in.
