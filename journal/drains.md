# Drains that keep the locks of other replicas

Status: built. Its speed is not measured.

## Problem

A plain write at snapshot isolation leases nothing, so its row lock exists only on its own replica. The first drain
waited 2 s for such a writer, and then aborted it. So `NOWAIT` returned a locked row after 2 s, `SKIP LOCKED` did not skip it,
a routine passed it, and DDL with a `lock_timeout` succeeded. The writer learned of the loss only from its next message.

The old tests of these bugs passed under the lease, and proved nothing: the first session that needed a home had made
its own replica the home. My first replacements were empty too, because `HomePrediction` moved the writer to the idle home
before its first write. `test_lock_schedules_match_one_server.py` therefore fixes the writer to another replica until it has written.

## Options

The rejected ones were only reasoned.

| option | result |
|---|---|
| Replay an idle writer at home (`IdleMove`) | Chosen. The server then knows the exact rows. It fails after a result such as `now()` or a generated id. |
| Trial drains that abort nobody (`WriterWait`) | Chosen for table locks and DDL with `NOWAIT` or `lock_timeout`, whose conflict with any writer of the table is certain. |
| `55P03` for a row lock too | It would call free rows locked, and `SKIP LOCKED` has no such error. |
| Wait without a limit | A drain covers whole tables, or all of them. A client that holds one row and locks another on a second connection would hang. |
| Lock the rows at home on the writer's behalf, and let it commit elsewhere | Two replicas would commit in a leased table. |

## Details

- The old attempt keeps its locks until the replay has matched, so a failed replay costs nothing.
- Equal results do not prove that the writer has lost no conflict: `UPDATE 1` is the same after another commit of the row.
  So the move ends with a request to the old attempt, once its replica has applied the new snapshot. The applier has aborted
  it by then if a row has changed.
- An [earlier wait for writers](bugs/writer-wait-regressions.md) gave timeouts that one server lacks. Trials therefore skip
  `DO` blocks and maintenance options, and last 250 ms at least, in which idle writers move home. A writer that cannot move and
  has run unknown code still counts for all tables.
- A wrong guess: I added the tables to the lease before the trial. After `55P03` and `ROLLBACK TO`, the next statement drained
  them, and aborted the writer.

With both mechanisms and the search for nested locking clauses disabled, 11 of the 12 schedules that I ran failed.

## Open

- A writer that cannot move still loses its locks to a row lock's drain after 2 s (`test_drain_aborts_writer_that_cannot_move`).
- `LOCK TABLE` does not wait for a transaction elsewhere that has only read the table. A move would change the snapshot of a reader.
