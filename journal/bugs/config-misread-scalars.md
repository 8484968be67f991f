# peer.yaml silently kept typographic quotes and cut values at a number sign

- **Found by:** a model testing as an archivist.
- **Symptom:** `null_values: {person.name: [“unknown”]}` matched nothing. A view with `'Box #2'` failed with an SQL error that did not name the cause.
- **Cause:** Both are valid YAML: the quotes are part of a plain scalar, and ` #` starts a comment.
- **Fix:** `ScalarCheck` refuses a plain scalar that starts with a typographic quote, except in display texts. It refuses a comment that starts inside an SQL literal or at `#>`, and one like `#2` after a value of `null_values` or `defaults`. Removing the quotes instead would be a guess, since they can be data.
- **Test:** `ScalarCheckTest`. Of 31 respelled variants of a peer.yaml, 25 were read alike and 6 were refused with their line.
- **Cost:** Such a file now stops the peer's start until it is corrected.
