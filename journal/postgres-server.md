# Running a stock PostgreSQL server under the agent

## Problem

`cluster up` must work as root, which PostgreSQL refuses, and often below a directory that only root
can traverse (`mktemp -d`, `/root`). The directory may be deeper than the 107 bytes of a socket path.
The agent can be killed at any time, and its data directory may then be wiped or replaced by an old
copy before it starts again.

## Reaching the data directory as another user

| option | verdict |
|---|---|
| `chmod o+x` on the parents | Rejected: it changes the user's permissions. |
| Inherit the working directory | Not enough: PostgreSQL makes `-D` absolute and calls `chdir` on it. |
| `setpriv` with ambient `CAP_DAC_READ_SEARCH` | Ran on the development machine. Rejected: the server could read every file, and Docker does not grant the capability by default. |
| A mount namespace with a bind mount | `unshare -m` ran there too. Rejected: it needs `CAP_SYS_ADMIN`. |
| **An inherited descriptor, and `-D /proc/self/fd/9/data`** | Chosen. The kernel resolves that link without checking the parents, PostgreSQL does not canonicalize symbolic links in its data directory, and every backend inherits the descriptor. It needs no capability. Tested on 15 and 18. |

The socket is in a private directory under `/tmp`. That keeps its path short, and keeps a socket file
out of the data directory, which operators copy. Authentication is `trust` behind that directory's
mode 0700: the agent connects as every client role without knowing a password, and `peer` with a
wildcard map exists only from PostgreSQL 16.

## A postmaster that outlives its agent

Reading `postmaster.pid` fails in the cases that matter: a wiped directory has none, and an old copy
names a process id that now belongs to something else. `setpriv --pdeathsig` follows the parent
*thread*. So there are two mechanisms:

- A small shell process reads a pipe from the agent. At end of file, which SIGKILL also causes, it
  sends SIGQUIT and SIGCONT to the postmaster and removes the socket directory.
- Every process of the server has `cluster_name=lazyrep-<hash of cluster id and directory>` in its
  title. A start kills whatever still has it. This also finds paused backends, whose shared memory
  would keep a new postmaster from starting.

`restart_after_crash` is off. With `synchronous_commit=off`, a crash restart can lower the applied
version, and the agent must not learn that late. initdb writes to another name and is renamed.

Timeouts for a paused server count timer runs and not elapsed time. Otherwise an agent that was
itself paused would restart a healthy server when it resumes.

## Checkpoints and autovacuum

On separate machines the p99 rose on all replicas in the same second. They apply the same writes, so
they reach `max_wal_size` and the autovacuum thresholds together, and routing has no replica to
prefer. Each server now draws these thresholds at random when it starts. Offsets by replica index
were rejected without a measurement: replicas with different periods coincide by chance either way.

The CPU figures are from `scripts/measure-apply`, as described in `postgres-replay-cost.md`.

| option | result | verdict |
|---|---|---|
| Autovacuum off, to find its cost | The other server processes fell from 5 to 11 µs per writeset to 1.5, in batches of 300. A naptime of 5 s lets it analyze twelve times as often as stock PostgreSQL. | The analyze scale factor is now 0.25 to 0.5. |
| The middle of the new autovacuum ranges | Other processes in batches of 300: 2.1, 2.2, 2.1 and 1.7 µs instead of 6.0, 6.2, 5.2 and 1.9. A phase holds at most one analysis of `seats`, which takes about 0.3 s, so the long-run gain is smaller. | Chosen. |
| `wal_compression = lz4` | WAL bytes per writeset in three phases after a checkpoint: 760, 611 and 483 instead of 1,524, 960 and 649. Applier CPU: +5%, +1% and −1%, and in a repeat +3%, 0% and −2%. | Chosen where the build has it. |
| `wal_buffers` 64 MB, `wal_init_zero` off, `wal_writer_flush_after` 8 MB, together | No change in CPU. The longest batches took as long. | Rejected. |
| No data checksums | 2 to 9% less applier CPU, in one run. | Rejected: corruption would go unnoticed. |
| `GLIBC_TUNABLES` for huge pages in `malloc`, or against trimming | 5% less in one run, and nothing in the repeat. | Rejected. |
| Huge pages for shared buffers | Not measured: the kernel had none reserved, and transparent ones were off for shared memory. | The default `huge_pages = try` uses reserved ones. |
| `wal_level = minimal` | Not measured: online base backups need `replica`. | Rejected. |

The guess that long batches (0.2 to 1.5 s) waited for WAL buffers was wrong. The only I/O wait that
samples showed was `DataFileExtend`, and servers on one busy file system stalled together.

Version 15 wakes the WAL writer at almost every asynchronous commit. With batches of 10 the signal
is 4% of the applier's CPU, and the other processes take 6 to 9 µs per writeset. No setting avoids
it. `postgres-write-path.md` shows that version 18 does not have this cost.
