# Import and restore

## Problem

A customer has 300 GB in PostgreSQL. Through a dispatcher, every row would be captured, certified,
logged three times and applied once per replica, at about 38 µs per writeset and replica. Restoring a
backup at a chosen version has the same shape: a state exists outside, and a cluster must start from
it without ever having committed it.

## Options

Only the last was built. The others were rejected by reading the code, so they have no numbers.

| option | why not |
|---|---|
| `pg_dump \| psql` through a dispatcher | Rows go through the log, a `COPY` is one writeset of at most 512 MB, and it stops at the first refusal instead of listing all. |
| Write the first state into each certifier's directory at `format` | The first idea, and wrong. A certifier that later loses its disk replays the Raft log from index 1 on the *empty* state, and computes other versions than its peers. The first state has to be in the log. It also needs the image on three machines by hand. |
| Seed the base image, then certify the backup's writesets again | Needs no engine in the command. But clients could see or write a half-restored database, and a corrupt backup is found after the cluster has changed. |
| Build the state in an engine inside the command, upload its image, log one `Seed` | Chosen. The cluster changes atomically. Replicas need no new code: they find the log truncated and rebuild from a backup. Import and restore differ only in how the engine is filled. |

## What was not obvious

- **Sequences live in the certifier.** A PostgreSQL sequence is an origin plus a counter in the Raft
  state, which no writeset contains. A restore without the counters would issue every id again. The
  backup reads them after the log, so they are an upper bound for every version in it.
- **Certifiers report any complete image as a backup.** An upload whose `Seed` never came would have
  become the backup of a cluster with another history. Uploads therefore have their own id prefix,
  and are deleted once the cluster has committed something else.
- **The checks are the product's own.** The schema is restored alone into a scratch engine, and
  `refuse` is redefined in a transaction to collect messages instead of raising. A second list of
  rules in the importer would drift from the first.
- **`pg_dump --extension` is not a filter for extensions only.** As I remember its source, it also
  turns off "include everything", which drops casts and more without a word. I did not risk it: the
  archive's table of contents is filtered instead.
- **An idle server has no next WAL segment.** The first uploads failed with "WAL segment was removed
  during the copy". After `pg_backup_stop`, the insert position is 40 bytes into a segment that has
  no file until something is written. The image listed it. The same could have failed a rebuild from
  an idle peer; the tests of rebuilds ran under load. Leaving that segment out worked, and so does
  writing a record into it first, which stayed because it needs no header size.
- The import's comparison cannot use the replicas' checksum. That one hashes the server's encoding
  and the physical column order, and both can change in a dump.

## Measured

One run each, on a busy 32-core machine (load 20 to 50), with 3 certifiers, TLS, and pgbench at scale
70: 1,054 MB and 7 million rows.

| step | seconds |
|---|---|
| import: check, dump, load and index, compare | 2, 7, 20, 13 |
| import: upload, first try | 131 |
| two replicas copy the image and are compared | 12 |
| backup of that cluster during a rolling restart | 8 |
| restore with 23,600 writesets into one replica | 23, of which the upload took 8 |

The first upload ran at 8 MB/s. The launcher started every short command with only the C1 compiler,
which lacks the intrinsics for AES-GCM. With the JVM options of a node, the same code uploaded 135
MB/s in the restore. No test saw it, because test clusters have no TLS and images of 50 MB.

A later import of 1,876 MB (12.5 million rows) into one certifier and one replica, in separate
network namespaces with TLS and five runnable threads per core, took 201 s: check 7, dump 17, load
57, compare 35, upload 29, replica's copy and comparison 42. Reading the code for that run showed
that a certifier which is down was noticed only at the upload, so it is now checked first.

## Attaching to an operator's server

The wish was any server. Rebuilds and backups are physical, so an agent without the files could
neither be rebuilt nor serve as a source, and the installation renames functions in `pg_catalog`,
which no managed service allows. So the operator owns the process and its configuration, and the
agent still owns the data directory. Two things that a restart of its own server gave for free had to
be added: ending the previous agent's backends before reading the applied version, and not counting
"the server is down" as a reason to suspect the data.

## Status views

Real views on a replica were the alternative: the dispatcher would substitute a `VALUES` list. That
gives joins, but a prepared statement would freeze the values, and the views would fail exactly when
no replica serves. The dispatcher answers them itself, with a small grammar.

## Fuzzing

Mutated messages, statements, checkpoints and log segments found no crash in the codec, the lexer,
the command parser or the client protocol. A path with a NUL character in the configuration gave a
stack trace. Writing the segment test showed, by reading, that a record missing between two intact
ones was streamed as if consecutive, because each record has only its own checksum; a read now checks
the sequence.
