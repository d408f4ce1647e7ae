# A concurrent build got keys in UTC

Listed as a limit of an [earlier fix](index-in-other-time-zone.md), and reproduced by a model that tested such limits.

**Symptom.** With a writer beside `CREATE INDEX CONCURRENTLY` on `age()`, index scans missed 11 to 19 of about 60 new rows. A replica that
was down missed the older rows, and accepted a duplicate.

**Cause.** A writeset carries its zone only if its table has such an index, and `publish_index` had no settings but the role.

**Fix.** The origin cannot be made to know in time: one replica's pending index takes rows while another has not heard of the build. So a
row without a zone gets that of the build, which is also what one server gives the rows that commit before its scan.

| row | gets the zone from |
|---|---|
| Applied before the index commits | `find_pending_time_zone`, in `run_as_owner` |
| Captured before, and committed after it | `GroupMember`, which adds the step and derives the unique keys under it |
| Older, on a replica that missed the build | The logged call of `publish_index`. A replica of 0.2.0 ignores the addition. |

**Cost.** During such a build, the applier writes the table through `run_as_owner`. If a writer's zone differs from the build's, replicas can
give its row either key.

**Test.** `test_concurrent_index_gets_keys_in_utc.py`, with `amcheck`.
