# A refused thread disabled all virtual threads, or ended the leader

- **Found by:** a model testing the handler of dead threads.
- **How it showed:** After some seconds at `RLIMIT_NPROC`, a ready peer reset or ignored every PostgreSQL connection. A coordinator failed all checks, and listed members whose data had changed as `timeout`. A leader exited at its next save, and also during a save just below the limit.
- **Cause:** The JDK starts the platform threads behind virtual threads on demand. A refusal fails the initialization of `VirtualThread`, strands a queue, or ends a carrier together with the task that it has taken. `ChangeValidator` did not catch the refusal.
- **Fix:** `CarrierThreads` starts a fixed number of carriers with the peer, and keeps them alive. `ChangeValidator` answers any other refusal with `overloaded`.
- **Test:** `ProcessSupervisorTest.virtualThreadsNeedNoNewPlatformThread` and `MappingValidatorTest.refusedThreadFailsOnlyItsChange`.
- **Script:** `sweep_resource_limits.py NPROC` exits with 0 for each peer, and with `--warm` for the two that failed. So does `save_near_thread_limit_ends_leader.py`, in five runs and with `--control`.
- **Cost:** An idle ordinary peer has 25 threads instead of 19. PostgreSQL sessions and the reading of samples use at most four cores. Beside eight large downloads, another session's longest wait was 628 ms, and 612 ms with 32 carriers.

Keeping only one carrier alive was tried first. It died when it could not start a second one, and the leader then waited forever for a sample.
