# An import computed index keys and generated columns in UTC

Found by models that tested the operator's tools and the journal's unproven items.

**Symptom.** With a source in Europe/Berlin: the followed rows had wrong index keys; a table above 8 MB with a generated `age()` failed
its comparison; and a cutover exited with 0 although a late row had `1 mon 2 days 23:00:00` for `1 mon`.

**Cause.** The loader of piped tables, the query that builds row images, and the import's writesets all had the agent's UTC. While the
source was closed, the cutover compared only the tables whose first comparison was inconclusive.

**Fix.** All three use the database's [default](../index-settings.md), as `pg_restore` does. A writer can have had another zone, and pgoutput
sends neither that nor the value. So from the cutover's first comparison on, `ChangeTranslator` evaluates generated columns under several
settings, and a table with a value that varies is compared again while the source is closed. Comparing every changed table with a generated
column that calls a function would have been simpler, but a large busy one could never meet the timeout of 8 s.

**Cost.** Not measured: such columns are evaluated at least six times during a cutover. A large table whose values do depend on the zone needs a
longer `--cutover-timeout`. Index keys that a session wrote in another zone get the default's, as after `pg_dump`; the check lists the roles
that have another default.

**Tests.** `test_online_import_indexes_in_utc.py`, `test_import_computes_generated_column_in_utc.py`, `test_cutover_admits_clients_to_wrong_rows.py`.
