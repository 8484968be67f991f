# Invalid SQL still took quadratic time, or the whole stack

- **Found by:** a model testing the fixes of the clients.
- **How it showed:** 260,000 `[` kept the coordinator busy 17 s after the response. A chain of `.f()` gave `XX000`. Repeating other fragments in the parser alone showed the same for `q'[`, `?` and `ESCAPE ?`.
- **Cause:** JSqlParser scans the rest of the text for each unclosed bracket, and `TokenScreen` did not count three forms that act as operators.
- **Fix:** `SqlLexer` bounds the characters that it reads again. The three forms count as operators.
- **Test:** `QueryParserTest.refusesLongChainsBeforeTheyAreParsed`.
- **Script:** `one_request_harms_peers.py` with `lexer_brackets`, `call_chain` and `parser_question_marks`: exit status 0, with and without `--control`.
- **Cost:** None for valid SQL.
