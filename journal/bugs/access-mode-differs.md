# The access mode differed from one server's

**Found** by a model that tested clients. Another repeated it with random sequences of 35 statements on a cluster and on a plain server.

| symptom | cause | fix |
|---|---|---|
| `READ WRITE` got `25001` after a `SET` or `SHOW`, as in `SET ...; BEGIN READ WRITE` of a session that is read-only by default. | The agent takes a snapshot when an attempt starts, after which the server refuses that mode. | The dispatcher replays the statements so far in a read-write attempt. |
| `AND CHAIN` continued in another mode, and routing assumed that mode too. | The dispatcher missed `SET transaction_read_only`, the end of a savepoint and a failed change. It also applied a new session default to the open transaction. | It follows each of them. |

**Cost (reasoned).** One replay for such a change of mode.

**Not changed.** `READ WRITE` is still refused after a `LOCK TABLE`, whose lock the replay would release, and after a `READ ONLY` that the
replay would repeat. The dispatcher does not see `set_config`, so `AND CHAIN` ignores it. After an error, PostgreSQL 18 chains with the
session's default mode, and lazyrep with that of the failed transaction.

**Test.** `ExtendedProtocolDifferentialTest.selectsAccessModeLikeOneServer`.
