# A finite cycle of date conversions is refused (open)

- **Found by:** the `varied` generator, which therefore converts `dd.mm.yyyy` to other date formats, except years, only in `ONLY` rules.
- **Symptom:** A cycle from ISO text to a period, to `dd.mm.yyyy` and back is refused with "neither cancel nor give NULL or the same value". With relaying rules for that conversion, `cluster init` refused two of three networks of 32 peers (seeds 1 and 3, each for a cycle of date columns).
- **Cause:** The search in `CycleCheck` reports the cycle, and only `ClosureProof` overrules it. That proof gives up above 48 columns or after 1 s. A ring of three narrow tables is accepted, and the same ring with 48 more columns is refused.
- **Not confirmed:** that the timeout refuses the generated networks. If it does, the verdict depends on the machine's load: a network of 6 peers that was reported as refused was accepted later by the same build.
- **Test:** `CycleCheckTest.acceptsAFiniteCycleOfDateConversionsBetweenWideTables`, expected to fail.
