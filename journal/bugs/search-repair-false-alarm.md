# `SearchRepairTest` failed two seeds, but no row was lost

- **Found by.** `SearchRepairTest` with 70 seeds. CI ran two others.
- **Symptom.** For seeds 3 and 69, a new search had a goal that no goal of the repaired search was proven to contain.
- **Cause.** The test, not the repair. In seed 3 the container requires a cell that is not NULL, which the goal implies only through a guard. In seed 69 the goal's addressee has an authority number or not, and the container has one alternative for each case.
  The containment test distinguishes neither. Splitting the goal into its alternatives did not help.
- **Fix.** CI runs both seeds. For them alone, a goal without a proof is evaluated on 2,000 random instances that match it (`GoalSampler`), and each row must follow from the repaired goals. None was lost. All 70 seeds pass.
- **Not chosen.** Sampling for every seed. With a planted fault in the repair, it accepted 2 of the 24 seeds that the proof rejects; whether those lose rows was not examined. Seed 3 failed with that fault under sampling too.
- **Cost.** Two more seeds in CI.
