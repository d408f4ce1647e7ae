# A new unique index precedes the older ones in its own transaction

**Status.** This page describes format 4. [Object ids from the log](../object-ids.md) has replaced its design, and lists what is still open.

Found by a model that compared SQL with one server. It is a regression of the [equal object ids](object-ids-differ.md), which stay
because a lock with two holders is worse.

**Symptom.** In that transaction, `23505` names the new index if a row violates several, and a new foreign key uses it.

**Cause.** PostgreSQL uses indexes in the order of their ids. Committed ones are above 2^30, and the provisional one is from the server's counter.

**Not attempted.** The index would need its final id at its creation, before the certifier has ordered the transaction.
A higher provisional id would do, but the event trigger would have to renumber catalogs in a client's backend, whose
cursors and cached plans hold the old id. Moving the server's counter above 2^31 needs `pg_resetwal` on a stopped server, which an
attached one does not allow. Both are reasoned, not built.

**Test.** `sql_new_index_is_checked_first_in_its_transaction.py`, an expected failure.
