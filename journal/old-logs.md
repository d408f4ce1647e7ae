# Backups that depend on an old log

## Problem

A restore replays the log, and a writeset of an older format can lack what that needs. Two cases were known, and `backup` called both good:

- An update of formats 1 to 3 changes the inputs of a generated primary key, and [two rows can be meant](bugs/recomputed-values-diverge.md).
- A large transaction of formats 1 to 3 names a [role of only one server](local-roles.md).

A cluster of format 4 can still have such a log. Each case was found by chance, so there can be more.

## Options

| option | outcome |
|---|---|
| Refuse the old formats | Not built. Stored data must open. |
| `backup` looks for the ambiguous steps | Not built. Only a replay knows a table's keys, and it would find only the known cases. |
| Refuse to extend a directory from before the upgrade | Not built. A cluster that cannot take a base backup could then copy no commit out. |
| **A base backup at the upgrade. `backup` writes its directory, but exits with 1 until that has this base backup.** | The latest version never depends on an old writeset. It costs one base backup, and one copy of it for each directory that is extended. |

Each leader logs `RecordUpgrade`. The first one stores the committed version, which is 0 in a new or restored cluster. The schedule and
`backup` treat it like a version that no replica can replay.

The second case also has a direct fix: the applier creates the missing role for a large transaction as for a small one.

## What no fix can repair

A directory that only an old release has written, or a restore to a version before the upgrade, has nothing but the old log.

Take the key `age(ends_at, starts_at)`, and two rows: February 2025 in Berlin, and March 2025 in Tokyo. Each has the key `1 mon` in its own
zone, and another one in UTC. A client updates the row with that key to January, which also lasts one month. The step has
the new row and the key, but neither the old inputs nor the zone.

In one history, sessions inserted the first row in Berlin and the second in UTC, so the first has changed. In another, they inserted the first
in UTC and the second in Tokyo, so the second has. Let a base backup precede the update, from a replica that has computed both keys in UTC.
Both directories then have the same rows and the same log, but they must restore differently. So the replay stops with `21000`, and the versions before that one restore.

Without such a base backup, the insertions still have the origin's keys. The replay does not keep them, because it must reproduce the
replicas of the old release, which discarded them. A side table could keep them. That was not built.

## Tests

`test_backup_depends_on_old_log.py`, `CertifierStateTest` and `LocalRolesTest`. `test_old_log_with_key_of_two_rows` is an expected
failure. Commit c1b740d has written its backup, which has no base backup, because that would belong to one major version of PostgreSQL.
