# A home replica with a full /tmp stays in service

**Found** by a model that tested the core, with a small tmpfs on `/tmp`. Each locking transaction that drew a serial id got `57P03`,
and the replica stayed up and the home.

**Cause.** The agent answers sequence and advisory lock calls through a file in `/tmp`. If `AgentCalls.writeReply` fails, no
heartbeat reports it.

**Fix.** After a failed write the replica is not up, and its status names the directory. Its heartbeat clears `hasLeaderContact`, so
dispatchers prefer any other replica, also as the home. The agent repeats a write every second, and the first success ends this state.
No message changes.

**Rejected.** An engine failure would restart PostgreSQL, which needs the same directory, and repeated failures cause a rebuild.
It would also stop all reads where every replica shares one `/tmp`.

**Cost.** The calls that discover the fault still get `57P03`.

**Test.** `durability_full_tmp_keeps_home_in_service.py` checks the status, a commit and the recovery. It makes the write fail with a
directory of the file's name, because a mount needs root.
