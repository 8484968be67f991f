# Parsing outlived the deadline by minutes

- **Found by:** a model testing the clients.
- **How it showed:** A name with 100,000 dots, or a parameter of 200,000 combining marks, kept a core busy.
- **Cause:** JSqlParser is quadratic in the parts of a name, and the JDK's normalizer in a run of marks.
- **Fix:** A name has at most 16 parts. `TextNormalizer` sorts long runs of marks in linear time first. The PostgreSQL port parses on threads of its own.
- **Test:** `QueryParserTest.refusesTextPastTheLimits` and `OneWayFunctionsTest.normalizationTakesLinearTime`.
- **Script:** `clients/parsing_outlives_deadline.py`: exit status 0, with and without `--control`.
- **Cost:** Five more threads, one of them for the catalogs, at a peer whose PostgreSQL port is open.
