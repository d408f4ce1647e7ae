# Replicas stored other privileges than the origin

Found by models that tested the guards and apply. There were two causes.

**A `REVOKE` on the database had no effect.** Replicas repeated a `GRANT` as the superuser, which records the database's
owner as the grantor. The real grantor's `REVOKE`, and `CASCADE`, then found no entry. `store_database_privilege` now
writes each entry with its grantor. Entries from before keep the owner as their grantor, who can revoke them.

**A `GRANT` on a temporary table opened the permanent one that it hid.** `GRANT` reports no objects, so it counted as
permanent, and `LIKE` copied the wrong table in the same way. Only a failing trial detected a dependency on a temporary
object. `temporary-names.sql` now classifies `GRANT` by the catalog rows that it has written, so one on a temporary table
stays local. Other DDL gets `0A000` if it can have resolved a hidden name: by `pg_depend` for commands that record their
references there, and otherwise if its text has the name without a schema.

The cost is a scan of some catalogs for DDL on a backend that has had temporary objects (reasoned). The tests are
`keepsTheGrantorOfADatabasePrivilege` and `neverRepeatsDdlOnTheTableThatATemporaryOneHides` in `DdlReplicationTest`.
`RolesTest.refusesALoginAfterRevokeConnect` checks the logins.

A model that retested the fix found needless refusals: a `COMMENT` whose string had the hidden name, and a view with the
operator `LIKE`. Both are now judged by `pg_depend`. A `CREATE TABLE` with the word `LIKE` is still judged by its text.
