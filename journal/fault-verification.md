# Checking the promises under faults

**Problem.** Only certifier faults ran under the history checker, and nothing had run on separate
machines. The check was done by a model that wrote none of the system, from the list of promises.
`docs/guarantees.md` has the figures.

## Method

1. System tests for replica, dispatcher and whole-cluster faults. All passed at the first run.
2. A local script with up to four overlapping random faults, and a backup after every 512 KB of log:
   93 faults on PostgreSQL and 88 on the embedded engine, on a busy machine. No anomaly.
3. Six runs on separate machines, with 230 and 219 faults.

No run gave a wrong result or lost a commit. All four defects below were about progress or
error codes. The checker reported one of them. The others came from counting the nodes' distinct
warnings and from reading the throughput of every second, so do both after a passing run.

## What it found

**A paused PostgreSQL server cut throughput to a third.** With two replicas and 2,000 transactions
per second offered, the two seconds of a pause committed 379 to 1,703 each, with gaps of up to 269 ms.
On one machine the gaps stayed under 30 ms and I had not looked further. The agent kept sending
heartbeats, so its replica looked idle and current for tables that had not changed. As I read the
routing code, each such read then waited for a resend permit, of which there is one per 25 attempts.

| option | result |
|---|---|
| The dispatcher infers a stall from attempts without progress | Not built: a long statement looks the same. |
| The agent reports that it does not serve | Not built: open transactions would still wait 10 s for the restart. |
| The agent probes every 25 ms, and sends no heartbeat while a probe is overdue | Chosen. Dispatchers already handle a silent replica. Six pauses: at least 1,898 per second, gaps up to 65 ms. |

A false alarm under CPU load is harmless, because results also count as signs of life.

**Split votes.** One of the first two leader kills took 699 ms instead of 160. Both followers had
become candidates in one term. After a silent leader the same split would exceed a second.

- *Wrong guess:* the second follower starts its turn while the first is slow, so it should skip its
  turn after it grants a pre-vote. I wrote that and then saw that it cannot help: JRaft raises its
  term before it syncs, so a split needs both pre-votes to be in flight at once.
- *Chosen:* of two crossing pre-votes, only that of the longer log, and then of the lower id, is
  granted. With the followers' messages held for 130 ms after the leader's exit, 3 of 20 elections
  split before (534 to 622 ms), and 0 of 60 after (at most 77 ms).

**53100 from a replica's full disk.** Clients do not retry that code, although another replica was
healthy. It is now 40001, as is an I/O error. A statement whose temporary files fill the disk keeps
53100, since it would fail everywhere.

**The image of an idle server could not be read.** One warning in 181 faults said that a WAL segment
"was removed". It had never existed: `pg_switch_wal` does nothing in an empty segment. The copy
resumed after the next write, so no test had noticed. A restore point now precedes the switch.

## Wrong measurements

- Killing a dispatcher seemed to stop all commits for 261 to 673 ms, and cutting one off for 3 s. The
  load driver had moved every connection to that dispatcher in an earlier failover, and never moves
  them back. With the measured clients fixed to the other dispatcher, the gaps were under 40 ms.
- A paused follower twice gave a gap of over 400 ms. In the run whose logs I read, the leader that I
  had killed 7 s earlier was still replaying its log, so that was a second failure.
- `--start-at` starts the warm-up, which shifted my first table by three seconds.
- A certifier's resident memory rose to 1.3 GB and looked like a leak. Its live heap was 115 MB.
- Most of my flipped bits were not reported. I did not check whether they hit preallocated space or
  files that were truncated before anyone read them, so only two of the nine count as evidence.

## Left as it is

- A certifier exits when the writeset log gets ENOSPC, and a replica when it cannot record a rebuild.
  Retrying in place would keep a leader that cannot apply, whereas an exit elects another at once.
- A leader that only the dispatchers cannot reach stays the leader. A partition of 2 s stopped commits
  for 3.1 s. Followers would have to forward requests.
- A replica whose disk is full fails four times within two seconds and then starts a rebuild. For
  300 GB, waiting for space would often be faster.
