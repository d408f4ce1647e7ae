# An attached server was accepted with settings that give wrong answers

Found by a model that tested the operator's tools.

**Symptom.** With `track_activities = off`, a seat was sold twice. With `old_snapshot_threshold = 1min`, a long
transaction no longer found a row that it had read.

**Cause.** `ServerConfiguration` accepted whole categories of `pg_settings`. The first setting hides lock waiters from
`ServerMonitor`, and the second lets the server prune row versions that a snapshot needs.

**Fix.** It accepts a list of names and name families, compared with `postgres --describe-config` of 15 and 18. Versions
16 and 17 were not available. These settings now need their defaults too, by reasoning and without a reproduction:

| setting | reason |
|---|---|
| `log_*_stats`, `debug_print_*` | The agent requests such messages to trace and analyze statements. |
| `max_slot_wal_keep_size`, `idle_replication_slot_timeout` | They invalidate slots, and an image keeps its WAL with one. |
| `vacuum_defer_cleanup_age`, `recovery_target*` | They change which row versions or commits the server keeps. |
| `db_user_namespace`, `extension_destdir` | They change what the name of a role or an extension means. |

**Cost.** After an upgrade, a replica whose attached server has one of them stays out of service until it is reset.

**Tests.** `ServerConfigurationTest` and `AttachedServerTest`.
