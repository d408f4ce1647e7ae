# Operations that take hours

At 300 GB, several limits that suited 10 GB stop an operation or repeat it. None of the choices below was measured above 100 MB.

## The age limit

`VACUUM` and `pg_dump` were aborted after 30 minutes. A maintenance command outside a block is now exempt. So is a read-only transaction whose
session has set `statement_timeout` and `idle_in_transaction_session_timeout` to 0, as `pg_dump` does. Matching `application_name` was rejected,
because it serves one program, and exempting every read-only transaction because a forgotten one would never end.

## Exported snapshots

The id names its replica, and the dispatcher starts the importer there. Trying the native id on each replica was rejected: replicas generate
equal ids, so it could import another snapshot. For the same reason an importer is never replayed. Its engine reads the version from the
snapshot, because a table that was truncated since would otherwise appear empty. It is read-only, because its writes would be certified from its own start.

## Retention

512 MB of log were two minutes at the peak. The retention is now 2 hours, by the commit times in the replicated state. That is 33 GB at the peak,
and more than the 80 minutes of a rebuild (both extrapolated). A longer default would make a small database replay for longer than a copy takes.
The retained log gets at most half of the room, and counts as free in the schedule, so it never causes a backup or a refusal.

## Newer bases in a backup directory

Replacing the first image would lose the restores to earlier times, so a newer one is added beside it, and the manifest keeps its format. It is copied
after the log and under its own lock, because an append must not wait 25 minutes for it.

## Resuming a base backup

A certifier that restarts within the two minutes for which a replica keeps a detached image continues its copy. The leader does not wait for that, so with
several certifiers another one can take a second backup meanwhile. For a restart of the source, see [resumed copies](resumed-copies.md).
