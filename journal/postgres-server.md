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
