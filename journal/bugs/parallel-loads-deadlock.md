# Parallel loads waited for each other across replicas

Found by a model that tested the core. Large `COPY` statements into one table with a generated column that calls a user
function never returned.

The early apply of each updates a row of `pg_attribute`, and holds its lock until the commit record. Each replica granted
it to another transaction, so none became ready on half of the replicas. An early apply now rolls back one with a higher id
that blocks it. All replicas choose the same winner.

The loser is applied at its commit record, or is aborted if it has failed on most replicas (reasoned). The test is
`apply_parallel_loads_deadlock_across_replicas.py`.
