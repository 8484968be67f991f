# A lack of file descriptors disabled a native library until a restart

- **Found by:** a model testing the handler of dead threads.
- **How it showed:** A member with a database server got its first query on `pg_catalog` at `RLIMIT_NOFILE`. Later ones failed too. A coordinator's first plan at that limit failed to initialize `CpuShare`, which every plan needs.
- **Cause:** SQLite's driver and the JDK's management classes load their native library at the first use, and try only once.
- **Fix:** Both load when the peer starts; the driver only if the peer has a PostgreSQL port.
- **Test:** `ProcessSupervisorTest.nativeLibrariesAreLoadedBeforeTheFirstQuery`.
- **Script:** `sweep_resource_limits.py` exits with 0 for `NOFILE live --postgresql`, `NOFILE mirror` and the control.
- **Cost:** A start took 2.6 to 3.2 s instead of 2.7 to 2.9 s, in five runs each on a shared machine.
