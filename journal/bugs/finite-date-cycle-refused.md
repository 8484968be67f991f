# A finite cycle of date conversions is refused (open)

- **Found by:** the `varied` generator, which therefore converts `dd.mm.yyyy` to other date formats, except years, only in `ONLY` rules.
- **Symptom:** A cycle from ISO text to a period, to `dd.mm.yyyy` and back is refused with "neither cancel nor give NULL or the same value". With relaying rules for that conversion, `cluster init` refused two of three networks of 32 peers (seeds 1 and 3, each for a cycle of date columns).
- **Cause:** The search in `CycleCheck` reports the cycle, and only `ClosureProof` overrules it. That proof gives up above 48 columns or after 1 s of CPU time. A ring of three narrow tables is accepted, and the same ring with 48 more columns is refused.
- **Not confirmed:** that the time limit refuses the generated networks. While it was 1 s of wall time, a network of 6 peers that was reported as refused was accepted later by the same build.
- **Load:** A proof that got too little of a core now continues, for up to 15 s. That has no test, and the machine's speed and a cold JIT still matter. A limit on the planner's counted steps failed: proofs of 30 s counted 5 steps, because their time goes into growing terms.
- **Test:** `CycleCheckTest.acceptsAFiniteCycleOfDateConversionsBetweenWideTables`, expected to fail.
