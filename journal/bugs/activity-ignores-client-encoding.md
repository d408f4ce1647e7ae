# `pg_stat_activity` fails for a query in another encoding

Found by a model that retested the clients. c1b740d has it too.

| | |
|---|---|
| Symptom | A `LATIN1` session runs a query with a non-ASCII character. Reading that query from `pg_stat_activity` in `LATIN1` gives `22P05`. |
| Cause | The error names U+FFFD, so the query's bytes were decoded as UTF-8. |
| Fix | The dispatcher decodes the query in the session's `client_encoding`, and omits a truncated last character. |
| Test | `test_activity_ignores_client_encoding.py` |
