# CREATE TABLE got 0A000 after a concurrent creation had rolled back

Found by a model that read a failed CI run on an overloaded machine: the first `CREATE TABLE orders (id bigserial ...)`
of an unrelated script got `0A000`, because `orders_id_seq1` did not exist in the trial. It also shows at c1b740d.

## Cause

PostgreSQL's generated names avoid uncommitted relations. The origin named the sequence `orders_id_seq1`, waited for
the other creator, and continued after its rollback. The trial then chose `orders_id_seq`. In CI the other creator was
presumably an abandoned attempt of the same statement; the script uses a second session.

## Fix

`check_generated_names` raises `40001` if a new name has a number that the statement's text does not contain, and its
predecessor is invisible. The first attempt stopped there, and the client got that error: the dispatcher retries no `RAISE`,
because it may be the user's own. The error now names the agent's schema, which `RetryPolicy` accepts.

Names of 59 bytes or more can be truncated, and still get the trial's `0A000`. An explicit transaction gets `40001`.

## Cost and test

Reasoned: one query for each DDL command. `apply_rolled_back_creation_changes_generated_name.py` fails without the fix.
