# Reading SQLite without a trace

## Problem

In WAL mode every open connection holds a shared lock, and only the last one to close applies and deletes the log. A
peer's idle connection thus kept the log alive. A copy of the file lacked its last commit, and a replaced file got the old
log's pages. A peer that ran as another user created `-wal` and `-shm` files that the owner could not write.

The test: three clients query without pause, while a loop runs `sqlite3 FILE UPDATE` and then copies the file, 100 times.
One run each, on an overloaded machine with Linux 7.3 and ext4.

| Design | Stale copies, 100 ms between writers | Stale copies; writer errors, no pause |
| --- | --- | --- |
| A permanent connection | 100 | 100; 0 |
| No lock while there is no log and the file is 20 ms old; wait up to 100 ms for that | 0 | 27; 8 |
| No minimum age where file times are exact, and a lock only after two invalid reads | 0 | 0; 0 |

The last two changes were not measured separately. Kernels before 6.13, and file systems such as overlayfs and ZFS, keep the
minimum age, and so behave like the second row.

## Options that were rejected by reasoning

| Option | Why not |
| --- | --- |
| Only close the connection after each batch | Under load, a writer often closes during a read. Another user still creates the files. |
| `vfs=unix-none` with a WAL index in the heap | It takes no lock, but its close deletes the member's live log. |
| Keep the read mark and drop the file lock | The member's close would delete a log that it could only partly apply. |
| A VFS of our own | The driver does not export the registration. |
| Keep the connection while queries arrive | That is the permanent connection. It is the next thing to try if a program is known to keep the log open anyway. |

## Cost

The best of six loops in one process, with eight small tables:

| | Check that nothing changed | Snapshot and one lookup |
| --- | --- | --- |
| No log | 8 µs | 13 µs |
| A program keeps a log open | 12 µs | 216 µs, mostly to open the connection |

A batch shares the connection, and opens none if all its lookups are cached. With a writer in rollback mode at 100 commits
a second, the wait applied to most snapshots. So after a wait that times out, reads take locks at once for a second.

## The JDK instead of native calls

The JDK now reads the status, including the change time that shows a replacement with equal size and modification time,
and the file headers. `fcntl` stays native. The JDK can test a lock only by taking it, which can fail a writer, and its
locks belong to the process, so any of SQLite's unlocks would release them.

## A log that outlived its session

Each session remembered by itself that its lock may have kept a log. If another session still held a lock when it closed, or foiled its
checkpoint, nobody applied the log. Closing an evaluator also returned while its batch and filter threads could still open the file.
The sessions of a file now share that record, and whichever releases the last lock applies the log. Closing waits for the threads, and
up to 100 ms for a program that is closing at the same moment.

A log still stays if the member's own checkpoint wrote the file during our read. That cannot be told from a replacement, to which the log must not be applied.
