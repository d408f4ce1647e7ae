# A closed source accepts a superuser's changes of roles and sequences

**Found** by a model that tested the import. **Open.**

**Cause.** After the cutover, a superuser can still start a `READ WRITE` transaction in the source. Triggers refuse its rows and
DDL, but role commands, `nextval` and `lo_create` fire none. Roles belong to the whole server, whose other databases must stay usable.

**Failed attempts,** on a plain PostgreSQL 15 server:

| setting of the source's database | result |
|---|---|
| `SET role = pg_read_all_data` | `CREATE ROLE` and `nextval` get `42501`, but `lo_create` succeeds. A superuser's query of a table with row security silently returns no rows, which is worse. |
| `ALLOW_CONNECTIONS false` | Nobody can read the source, also not the final comparison. `CREATE ROLE` still succeeds in the database `postgres`. |
| `ALTER SEQUENCE ... MAXVALUE` at the last value | `nextval` fails, but `setval` succeeds, and so does `nextval` after it. It also changes the definitions that the user compares. |
| A trigger on `pg_largeobject_metadata`, with `allow_system_table_mods` | `lo_create` does not fire it. |

**Why no fix exists.** The import has only SQL in the source. Roles are shared by all databases of that server, and a command on them
runs no user code: it fires no trigger, and ends the same in any database. The server must stay writable for its other databases, so
`CREATE ROLE` must stay possible. `setval` and `lo_create` check only privileges, which a superuser bypasses, the read-only mode,
which the client has overridden, and a range that cannot be empty. A lock would block them, but only while a session or a prepared
transaction holds it, and the server disables those by default. The one remaining barrier, `ALLOW_CONNECTIONS false`, takes away the readable source that a user needs to check the move.

**Partial fix.** The final comparison reports roles and large objects that were changed before it ends, and exits with 1.
It already did so for sequences.

**Tests.** `test_closed_source_accepts_role_change.py`, an expected failure, and `OnlineImportTest` for the report.
