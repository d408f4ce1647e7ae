# Acknowledged DDL stopped replicas

Found by a model that tested the applier.

| how it showed | cause | fix |
|---|---|---|
| `CREATE TABLE` with a foreign key to an index that was still being built, or with a stale `default_text_search_config`, stopped all replicas. | A plain `CREATE TABLE` skipped its trial. | Every schema change has a trial. A foreign key to a pending index gets `40001`, and replicas omit the stale setting. |
| A new column with a volatile default beside a rename of a referencing table stopped all replicas, or left the foreign key `NOT VALID`. | The agent's statements name the referencing table, but only the client's text gave conflict keys. | The literals of both do. |
| `ADD COLUMN NOT NULL DEFAULT f()` stopped all replicas once `f()` returned NULL. | The run without checks covered only tables with expressions that were predicted to fail. | It follows any error, and covers all tables of the command. |
| An index on an expression restarted a replica whose older snapshot still saw a deleted row. | A build evaluates dead rows. | After an error, the replica rewrites the table without them and tries again. |

Two proposals were not taken. One key for all schema changes would make the trial's state exact, but changes of
different tables are promised not to conflict. Aborting older snapshots would not remove the rows that a checksum
or the transaction itself keeps.

A model that retested the fix found that the rewrite failed if another table stored the row type. The new primary key
then became invalid, and that replica silently skipped updates, as it did with a key of `json[]`. The rewrite now hides that
dependency. An invalid index still identifies rows, a key without equality is compared as text, and an update without a key
stops the replica. So does a constraint's index of plain columns that cannot be built.

## Cost

Reasoned, not measured: a plain `CREATE TABLE` runs once more. The rewrite copies the table twice under an exclusive
lock, and only after a failed build. Writesets carry two more settings in an existing kind of step.

## Tests

`DdlReplayTest`, `RowFallbackTest`, `RandomReplayTest` and `apply_invalid_primary_key_skips_updates.py`.
