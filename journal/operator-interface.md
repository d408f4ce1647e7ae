# Commands, configuration and TLS

## Building in `bin/lazyrep`

Running from `target/classes` or `cli/target` would break running nodes at the next build, and a
quick build there would let a later `mvn verify` skip the compiler's lint. The launcher therefore
builds in directories of its own and moves the jars to `target/builds/<hash of the sources>`, under
`flock`. A content hash was chosen over modification times, which miss deleted and restored files.

## Finding a node's process

A pid file alone is wrong after pid reuse, and `ProcessHandle.isAlive` is true for a zombie, which a
container without a reaping init keeps forever. A pid counts only if `/proc/PID/cmdline` names this
configuration file and node id. The class path travels in the environment, so the tests start nodes
from the classes under test with the same code.

The first version also searched for orphaned postmasters. It was removed before it landed, because
the engine's watcher process already ends the server when its agent dies.

## Forming a cluster once

For a local cluster, the configuration file is written after the certifiers are formatted, and its
existence prevents any later formatting. On real machines `format` is a separate command. It asks
the other nodes first, which catches the likely mistake: formatting a replacement certifier.

A data directory's identity is the name of an empty file. A file with content can be torn or get a
flipped bit, and the node would then need an operator although the other nodes could repair
everything else.

## `status` within 3 s

The command takes about 1.2 s to start, so its timeout is what remains of 2.6 s. For a local cluster
it does not wait for a process that is missing or stopped. The first version had a floor of 1 s. At
a load average of 45, a system test then got `committed_version: null` from a healthy cluster,
probably because the first handshakes also load classes. When the deadline cannot be met anyway, the
timeout is now as long as the start took.

## `verify` under load

Stopping apply at a common version would delay reads. Instead every replica opens a snapshot when it
passes a chosen version. The first attempt uses the committed version. After a refusal, the command
measures how many versions commit during a lead time, aims that far ahead, and doubles the lead time
with each refusal. If updates stop before the target, it notices and aims again. Reading 300 GB has
no sensible timeout, so a separate status request decides whether a replica is still alive.

At first `verify` only reported. A replica was rebuilt only when a base backup happened to compare
it, and a backup compares two: with 16 replicas and two backups a day, a damaged replica could serve
for a week, even after `verify` had named it. Now `verify` rebuilds it, and a timer runs `verify`. A
`--repair` option was rejected, because the default would then leave wrong answers in service. The
majority is counted over all configured replicas, so two that answer cannot outvote the rest.

## Membership

Replicas and dispatchers hold no vote, so no promise depends on nodes agreeing about them. Each node
polls its own copy of the configuration file. Putting them in the Raft log would save copying the
file, but would add a second source of truth, and a new machine needs the file anyway. The set of
certifier ids is fixed. A certifier is replaced by starting it empty, at the same or a new address.

## TLS

Only the accepting side has a certificate. The client checks it against the host, which prevents a
relayed handshake, and the existing HMAC exchange then authenticates the client inside the
connection. Mutual TLS would need a key for every machine that runs `status`, and adds nothing while
the secret exists. The certificates come from Bouncy Castle, because the JDK has no public API to
issue one and `openssl` may be missing. The cost of TLS in throughput has not been measured.

A node with another node's certificate used to start and report itself healthy, while its peers
logged handshake failures. It now runs a handshake with itself in memory, with the client context
that its peers use. Separate checks of the chain, the names and the key were the alternative; they
would be a second implementation of the JDK's rules, wildcards included.

## HTTP and HTTPS on one port

The first server was the JDK's `HttpServer`. Its `HttpsServer` would have forced TLS on load
balancers' health checks, and it reads requests on its worker threads, so four stalled connections
block `/health`. The Netty server detects TLS from the first bytes. Without TLS, a client that is
not on loopback gets only the status code of `/health`. At 256 connections the oldest is closed.

## Configuration variants

Of 28 variants of the generated file (line endings, byte order mark, spacing, case and so on), 18
gave the same result, and 10 were rejected with the key or the line. None was misread.
Of 6 variants of the password file, the two with blank lines at the end were misread. It is now read
like `--password-file`: the first line, with its spaces.
