# The CPU priority of client backends

**Problem.** On four-core VMs at 90,000 transactions per second, apply batches had 300 to 400 writesets
and followed each other without a pause, yet the applier used only 0.5 to 0.6 cores. I inferred that it
spent the rest in the run queue, behind up to 16 backends of clients, which then waited for it.

| option | verdict |
|---|---|
| Raise the applier's priority | It needs a privilege that the agent does not have. |
| Fewer active connections | Not tried. A replica that waits for its disk needs more of them. |
| **Niceness 10 for each backend of a client** | Chosen. Java 17 has no call for it, so the agent runs `renice` once per backend. |

Two consecutive steps of 12 s at 90,000 per second, on commit `4206850` with up to 3 lanes. `renice` was
run by hand between them. The JVMs were 25 s warmer in the second, so the gain is an upper bound.

| niceness | reads, p50/p99 in ms | updates | mean apply lag, ms | apply, cores |
|---|---|---|---|---|
| 0 | 29/152 | 1,331/8,495 | 66 | 0.61 |
| 10 | 16/61 | 47/449 | 42 | 0.71 |

It applies only to a replica that is alone on its host and runs its own server. Beside other nodes the
backends would yield to those too, which was not measured, and an attached server can have process ids
of another namespace.

On those VMs niceness alone [had no effect](overload-collapse.md), so this table probably shows only the warm-up.
