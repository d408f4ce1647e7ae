# A new unique index precedes the older ones in its own transaction (open)

Found by a model that compared SQL with one server. It is a regression of the [equal object ids](bug-object-ids-differ.md), which stay
because a lock with two holders is worse.

**Symptom.** In that transaction, `23505` names the new index if a row violates several, and a new foreign key uses it.

**Cause.** PostgreSQL uses indexes in the order of their ids. Committed ones are above 2^30, and the provisional one is from the server's counter.

**Not attempted.** The index would need its final id at its creation, before the certifier has ordered the transaction.

**Test.** `sql_new_index_is_checked_first_in_its_transaction.py`, an expected failure.
