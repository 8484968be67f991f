# Tracing a row, and counts in the console

## Problem

An answer named the paths by which a source was asked, but not the one that made a row, so a wrong row led to several suspects. The
console's row count was no count of letters, because equal rows merge.

## Options

The rejected options were judged by design, not measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A row's path | Bisect the source's paths, running the narrowed query on their subgraph | A path tag in each row would stop peers from merging the goals of all paths, for every query. |
| Stored values | Run the first mapping's rule bodies at the source, restricted to the row's records | The record's own row lacks the names in joined tables. Following foreign keys shows columns that no mapping reads. |
| The search box | A saved search with `counts`, from whose SQL the page derives two counts | A separate setting and view would repeat the form, links and errors of saved searches. |
| The `LIMIT` cue | Fetch one more row | Comparing the row count with the limit was the first choice, and reported a cut for an answer that just fitted. |
| A misspelled keyword | Try the keywords one edit away, near the parser's position, and keep one that parses further | Edit distance alone blames a column named `form`. |

## Measurements

On the 24 letters of `examples/catalogs`, 20 traces took 101 to 332 ms from the click to the result. That is one run on a loaded
machine, and includes the test driver's polling. No large network was measured.

## Mistakes

- Playwright 1.66 sends Firefox ESR 153 a command that it lacks, `emulation.setMediaFeaturesOverride`. 1.64 drives it, but reports no
  download there, so only Chromium tests downloads.
- A wrapping navigation passed the test for page width at 390 px, as a column of six links. Only a screenshot showed it.
