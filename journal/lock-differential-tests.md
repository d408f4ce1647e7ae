# Differential tests of row locks and READ COMMITTED

The home replica and the commit in place were checked without their authors' tests, against one plain PostgreSQL 15
server. All runs were on a shared, overloaded machine, so the counts below are no rates.

## Method

- A script ran a schedule on the plain server, recorded each result and which steps blocked, and replayed it through
  two dispatchers. The schedules were samples of PostgreSQL's isolation specs (up to 40 permutations of
  `eval-plan-qual`, up to 5 of about 50 others), and about 140 written for the commit in place.
- 12 clients ran 30 kinds of contended statements at both levels, with invariants and `verify` after each run. The
  faults were a killed or paused home, terminated backends, a paused leader or dispatcher, and concurrent DDL.
  No run broke an invariant or left different replicas. The load was too low to start parallel apply on purpose.

## Faults found

| fault | seen as | fix |
|---|---|---|
| The locks of an ended transaction stayed visible | After an acknowledged insertion of a child row, `SKIP LOCKED` missed the parent in 33 to 47% of rounds; after `ROLLBACK`, in up to 14% | Such statements wait for the barrier's version. `ROLLBACK` is confirmed by the home, whose later statements wait for it. |
| `LOCK TABLE` at `READ COMMITTED` fenced the writers that it waited for | 95 of 226 writers got 40001; now 0 of 176 | It claims the home and takes no fence. |
| Rows under an exclusion constraint share a key but no lock | 216 of 351 insertions without an overlap got 40001; now 0 of 114 | `CommitQueue` |
| The export of a `COPY` into an empty table read others' rows at `READ COMMITTED` | Different replicas in `CommitInPlaceTest` | It needs snapshot isolation. |
| An autocommit `COPY` completed before its commit | `COPY 1`, and then an error | The dispatcher holds the CommandComplete. |
| A lock holder with `ANALYZE` was rolled back and applied | 40001 for its waiters | It commits in place. |

## Options and wrong guesses

- Dropping the fence alone broke `LOCK TABLE` followed by `ALTER TABLE`: 20 of 21 got 40001, because the lock was
  certified from before its wait. It now counts from the next statement, and 26 of 26 commit. That statement must
  include plain reads, or a lock on another replica could pass between a read and a write.
- For the exclusion constraint, a second submission after the conflict would have allowed concurrent certification.
  It was not built, because a prepared transaction has already deleted its events. The queue allows one commit per
  key and round trip. A waiter then needs a new reply from its backend, since a backend that ended during the wait
  has lost its locks.

## Left as it is

- A holder with DDL or `TRUNCATE`, or that becomes `READ ONLY`, is rolled back and applied. Its waiters see the old
  row and then get 40001.
- At snapshot isolation, the first use of a new function with `NOWAIT` gave no 55P03, and that of a view with
  `SKIP LOCKED` returned a locked row. Later uses matched the plain server. The cause for the function was not found.
- `LOCK TABLE` and then DDL at `READ COMMITTED` can get 40001 on a busy table, if a statement with unknown tables
  precedes the lock.
