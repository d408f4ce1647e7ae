# Upgrades without downtime

The handshake refused every other message version, and a node marked its data with its own format at its first
start. So every release needed all nodes stopped, and could not be undone.

## The rule

| option | result |
|---|---|
| Negotiate a version for each link | Not enough. A log entry, a writeset or an image reaches nodes that its writer has no link to, days later. |
| A cluster version in the log, which an operator raises after the last node | It lets one release add and use a format. But every writer must learn it from the log, replicas and dispatchers too, and there is a command to forget. |
| Tagged fields | The positional codec is on the hot path, and the released formats must be read anyway. |
| **Read a version in one release, and write it in the next** | Chosen. The handshake compares two pairs of ranges, nothing is stored, and each step can be undone. A change costs two releases, of which the first can be a patch. |

`Hello` and `Rejected` keep their released encoding, so an old and a new node refuse each other with a message.

The reference file lists types, not sample bytes: samples cover only the messages that someone remembered. The
test finds its roots in the bytecode, as the class literals of methods that call the codec, so it also sees the log
entries and row changes that travel inside byte arrays. It cannot see a changed meaning of the same bytes.

## What was run

`scripts/test-upgrade`, with 3 certifiers, 2 PostgreSQL 15 replicas and 2 dispatchers, on a machine with a load
average of 50 to 110.

| step | result |
|---|---|
| 0a32697 and a7e62a0 to this release, stopped, on both engines | Equal dumps, a rebuild from the old base backup, and a restore of the extended old backup. |
| A build that reads versions 4 to one that writes them, with a new log command, and a rotation of the secret: 14 restarts under `on-sale` at 300 per second and `check` | No anomaly in 42,020 checked commits. The longest commit gap was 640 ms. 11 of 72,000 `on-sale` transactions got 57P01 during an update, which the benchmark counts as unknown. |
| The same step backwards, without a rotation | No anomaly in 20,458 commits. The longest gap was 1,051 ms. |
| This release against the build that writes version 4 | Refused, with both versions in the log. |

The first run from 0a32697 failed on a sequence that stood at 631 instead of 564. Format 1 stores only the
reserved blocks, so the sequence continues after them. The script now requires that none goes back.

## The secret

With one signing key and a list of accepted ones, a rotation takes three rounds of restarts. If a process sends a
proof for each of its keys, two suffice. Reloading the file would need none, but connections that the old key has
authenticated would stay open, which defeats a rotation after a leak. Transaction ids carry a code of the secret,
so they have one for each key too.

## A major version of PostgreSQL

`pg_upgrade` rebuilds the catalogs from a dump, which omits internal triggers and changes in `pg_catalog`, so it
was not tried. A cluster of mixed versions would replay one version's DDL on another, and could not rebuild across
them. `import` through a dispatcher needed only to do without an exported snapshot, and to omit the agent's role.
It was run from 15 to 18. An online variant would need logical decoding from a replica.

Reading the code for this showed that a replica started the first server that it found. Installing a newer
version beside the old one would have stopped every replica at its next restart.
