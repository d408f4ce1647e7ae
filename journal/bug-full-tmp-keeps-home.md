# A home replica with a full /tmp stays in service

**Found** by a model that tested the core, with a small tmpfs on `/tmp`. Each locking transaction that drew a serial id got `57P03`,
and the replica stayed up and the home. This is open.

**Cause.** The agent answers sequence and advisory lock calls through a file in `/tmp`. If `AgentCalls.writeReply` fails, no
heartbeat reports it.

**Attempt.** None. The replica would have to leave service until it can write that file.

**Test.** `durability_full_tmp_keeps_home_in_service.py` is an expected failure. It makes the write fail with a directory of the
file's name, because a mount needs root.
