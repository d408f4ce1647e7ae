# A `COMMIT` that PostgreSQL rejected was acknowledged

Found by a model that tested clients. A transaction wrote a permanent table, and gave a temporary table a foreign key to one with
`ON COMMIT DELETE ROWS`. One server rejects that commit with `0A000`. The cluster stored the permanent row, lost the temporary tables and ended the session.

**Cause.** The server checks this in the commit itself, which follows the certification.

**Fix.** `check_local_commit` makes the same check before the submission. No catalog has a table's `ON COMMIT` clause, so the event trigger of
`CREATE TABLE` gives the table a row in `pg_seclabel`, which the server drops with it. A parameter would not do, because the referenced table can be
older than a `RESET ALL`.

**Not covered.** The clause is found in the statement's text, so the same words in a literal count too. The commit also rebuilds the indexes of the
emptied tables; no error of that step is known.

**Cost (reasoned).** One catalog query in a commit with both permanent and temporary changes.

**Test.** `commit_outcomes/test_rejected_local_commit_is_acknowledged.py`
