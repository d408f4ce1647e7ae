# Listed extensions

## Problem

No client is a superuser, so PostGIS and pgvector could not be created, and `import` refused their columns.

## How the script gets the superuser's rights

I first added `trusted = true` to the two control files by hand. Both extensions then replicated, with their indexes, and `verify`
passed. That decided the design. The other options were rejected by reasoning.

| option | outcome |
|---|---|
| Make the role a superuser for the statement | The client would own the C functions, and could alter them. The replay needs the same step. |
| Rewrite the statement into a `SECURITY DEFINER` call | The agent would have to parse each form, also inside routines, and fake the command tag. |
| Copies of the control files, with `extension_control_path` or Debian's `extension_destdir` | Chosen. It is PostgreSQL's own mechanism, so the capture, the replay and `import` are unchanged. Other builds need the line in the original file. |

## What the experiment showed

`geometry` had the id 20381 on one replica and 17547 on the other, and drivers cache that id. An extension whose script fills a table
kept its local ids, because a row could hold one. `spatial_ref_sys` has only integers and text, so such tables no longer count.

## The script and clients' objects

An untrusted script was not written for a schema in which others can overload the names that it calls. Comparing the names with the
script's text would have to read hundreds of PostGIS's files, so any routine, operator or domain of a client refuses the command. The schema
comes from a strict pattern, and every other text counts as all schemas, so a comment cannot misdirect the check.

The check reads a snapshot, but the script resolves names in the latest catalog. So it locks the row that every schema change writes:
an older snapshot fails, and the applier aborts the transaction before it commits another routine.

## Other replicas

A version in the setting would have made each replica's own check sufficient, but not during a rolling restart: the replicas with the old
setting would all fail at the commit. So the origin asks every replica, and a silent one refuses the command.
