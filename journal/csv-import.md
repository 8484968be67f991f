# Importing CSV files without guessing

## The problem

`peer import` inferred the header, the delimiter and each column's type from the data. Six small files showed that it
then exited with 0 and a wrong catalog:

| File | What the inference did |
| --- | --- |
| A header with unnamed last columns, and one full record | Took the fullest row for the header, and dropped the records above it as titles |
| A list with one column and one `;` in a value | Took `;` for the delimiter, and that value for the header |
| `1962.010`, `2001.100` | Stored decimals. The guard for `1.1` beside `1.10` needed fractions of different lengths. |
| `1985-1-2` | Stored the date 1985-01-02 |
| A UTF-8 file beside one that needs `--encoding windows-1252` | Stored `JÃ¤ger` |
| Tab-separated text with `"Dear friend` and, two lines below, `Disc 12"` | Merged three records into one |

## Options

These were compared by counterexample, and only the last was built.

| Option | Why not |
| --- | --- |
| Better scores for the header and the delimiter | A title above `a;b` and a list with a `;` in one value can be the same bytes. No score separates them. |
| Keep the guess, and warn | The old output did say that it skipped lines. The records were lost all the same. |
| Keep doubtful numbers as text | It changes no cell, but `price > 5` then compares text, without an error. |
| Let a byte order mark override `--encoding` | It leaves UTF-8 files without a mark corrupted. Refusing any valid non-ASCII UTF-8 covers both. |
| **Fixed rules, and stop at the first row that contradicts them** | Chosen. |

The header is the first row, and the delimiter is the one in it. The sampling of 50 rows, both scores and the comparison
of fraction lengths were deleted. Each refusal names its option, and a test imports each such file with that option.

## The cost

A title above the header, and a price such as `12.50`, now need an option. All doubtful columns of a file are reported at
once, so that one more run suffices. Of 69 respellings of a small file, 40 gave the same catalog and 8 were refused with
their cause. The others differed as their content did: for example, `$1234.5` or `1.2345E+03` keeps a column text.

On a busy machine, 500,000 rows of six columns took 6.4, 6.7 and 7.3 s, alternating with 6.4, 6.0 and 6.7 s at 147c370,
without the draft of `peer.yaml`.

Two cases remain that no rule can see. A file without a header whose columns are all text loses its first record to the
column names, which the output prints. A title that fills every column becomes the header, and the real header a record.
