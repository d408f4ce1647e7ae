# `pg_stat_activity` fails for a query in another encoding (open)

Found by a model that retested the clients. c1b740d has it too.

| | |
|---|---|
| Symptom | A `LATIN1` session runs a query with a non-ASCII character. Reading that query from `pg_stat_activity` in `LATIN1` gives `22P05`. |
| Cause (inferred) | The error names U+FFFD, so the query's bytes were decoded as UTF-8. |
| Attempts | None, for lack of time |
| Test | The expected failure `clients_activity_ignores_client_encoding.py` |
