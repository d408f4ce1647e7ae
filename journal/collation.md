# The default collation

An import created the database with collation `C`. `'Bo' BETWEEN 'a' AND 'm'` then changed its result,
and new rows went to other partitions than old ones.

| option | verdict |
|---|---|
| Refuse every source whose collation differs from the cluster's | Most sources have `en_US.UTF-8`, and a source with the ctype `C` would be refused too, although it imported before. |
| **The copy takes the source's locale, unless the configuration names another one** | Chosen. Replicas get the copy's files, so they need no setting. |

## Agreeing on the version

| where the cluster's version could be recorded | verdict |
|---|---|
| The configuration file | `init` can run on a machine without PostgreSQL. |
| Heartbeats, and a majority | Replicas start one by one, and two have no majority. |
| **The last step of every schema change** | Chosen. Data needs a table, so the first DDL fixes the version, and each later origin has applied that one. It also covers a collation that a column names. |

That step does not reach a replica that copies files, or whose library is upgraded. PostgreSQL records
the version with the data but only warns about a difference, so each start of the engine compares it.

A wrong guess: a test expected the step's message from a replica with another locale, but its schema
change also inserted rows, and those failed a partition constraint first. Either error takes the
replica out of service.
