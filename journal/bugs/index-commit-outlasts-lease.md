# `CREATE INDEX CONCURRENTLY` fails if its commit takes over 10 s (fixed)

Found by `AgentSettingsTest`, which failed in its last round on PostgreSQL 18 on an overloaded machine.

**Symptom.** The statement gets `55000`, "a concurrent schema change has affected the index", without any other schema
change. It leaves no index.

**Cause.** Each request of the dispatcher renews a 10 s lease in `IndexChanges`, but `IndexChangeCoordinator` sent none
during the commit. The replicas then discard the change, and the fifth such attempt reports the error.

That round stores `debug_parallel_query = on` for the database, among other planner settings. The queries of
`extract_all` then start parallel workers, which is slow under load. In samples of `pg_stat_activity`, each attempt ran
`extract_all` for 10 s, mostly waiting for workers, until its row left `index_changes`.

One run each, on an empty table with two replicas of PostgreSQL 18, and three cores of a shared machine with 32:

| settings | load average | outcome |
|---|---|---|
| Those of that round | 110 | `55000` after 55 s |
| The same, with `debug_parallel_query = off` | 110 | Success after 4.0 s |
| Only `debug_parallel_query = on` | 13 | Success after 0.6 s |

**Fix.** The dispatcher sends the phase `RENEW` every second during the commit, which covers every cause of a slow one.
Repeating `DRAIN` instead would start a new build on a replica that has already discarded the change. Turning parallel
plans off in `extract_all` would remove only this cause.

**Test.** `test_slow_commit_of_concurrent_index.py` delays the commit by 13 s.
