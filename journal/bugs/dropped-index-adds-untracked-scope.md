# After `DROP INDEX CONCURRENTLY`, the cache showed a sold seat as free

Found by a model that tested the fast paths. A table had a primary key of two columns, ten foreign keys and a unique index. A writer on
a lagging replica committed just after the drop of that index, and 20 of 20 later reads returned the old row.

**Cause.** A table keeps 12 scope keys, so dropping one added the 13th. The writer was a member of the drop's change group, and
committed with the scopes of the old keys. `GroupMember` widened them to the whole table only for a new unique index.

**Fix.** It widens them whenever the changed table has a scope key that the old one lacks. It also does so for a member of two changes of
one table: either drop of two equal indexes keeps the key, and both together do not. Other DDL conflicts with every concurrent
writer of its table.

**Cost (reasoned).** In those two cases, each write outdates the cached rows of its whole table until the change has committed.

**Test.** `schema_changes/test_dropped_index_adds_untracked_scope.py`. The case of two changes has no test.
