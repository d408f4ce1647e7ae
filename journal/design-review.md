# Design review and first use

A model that had written none of the code followed one transaction through it, searched the tree for
duplicated and dead code, and ran the documented commands from a fresh clone.

## The path of a transaction

The classes are listed in [Architecture](../docs/architecture.md#modules). The path crosses the modules
in one direction. Only a retry goes back, from `BatchExecution` to `Preconditions`. The obstacle was
names: the dispatcher and the PostgreSQL engine each had a `SessionContext`, with unrelated jobs. The
engine's is now `AnalysisContext`. `Attempt`, `Applier` and `StatementProfile` still name two classes
each.

| file | lines before | decision |
|---|---|---|
| `ReplicaAgent` | 420 | Backoff, failure counts and the repair interval were a policy spread over five methods. They are now `RecoveryPolicy`. |
| `BackendPool` | 417 | Login settings and the login timeout are now `BackendConnector`. |
| `BatchExecution` | 541 | Kept. It is one state machine, whose waits, race, retry policy and certification are classes already. |
| `PostgresTransaction` | 491 | Kept. Most methods read or set its state, so a split would only share that field. |
| `Pipeline` | 455 | Kept. The maintenance broadcast is 25 lines, and needs the pipeline's busy state. |
| The PostgreSQL `Applier` | 391 | Has two jobs: apply, and the trial of a schema change. Not split, because its catalog reload was being rewritten. |

## Duplication

A search for runs of six equal or same-shaped lines gave 237 pairs. 227 matched only by shape, such
as option declarations and constructors. Of the other ten, one was worth merging. I expected that search
to find the real duplicates, but most were shorter, and a search for library calls found them.

| logic | copies | now |
|---|---|---|
| Unwrapping a `CompletionException` | 6 | `Futures` in `core` |
| Quoting an identifier or a literal | 4 | `SqlText` in `sql` |
| Syncing a directory, durable rename, CRC32C, complete writes, tree deletion | 2 to 4 each | `RecordFiles` |
| A listener for the start of a measurement | 3 | `BenchListener.runAtStart` |

Each engine keeps its own `SequenceAllocator` and `RowScopes`: one allocator blocks a worker and the
other calls back, and their rows have different representations. The two `TokenCursor` classes differ
in their errors (42601 and 0A000) and could share their stepping.

Counting the uses of every declared name found three unused methods, which are removed. No setting is
unused. The two that turn an optimization off (`dispatcher.scope_versions`,
`dispatcher.contention_control`) stay, because they reproduce documented comparisons.

## Module dependencies

`ModuleDependenciesTest` can fail: without `transport` in the engines' list it reported their four
calls of the event loop. I had removed that entry because no engine imports the package, but they
reach it through `EngineContext`. `sql` was allowed to use `core`, and needs nothing.

The architecture page also said that protocol classes use only `Reactor`, and nothing checked it. A
new rule forbids them the transport and the system clock. It fails if the Raft adapter is not exempted.

## First use

An unprivileged user with an empty Maven repository ran the commands on two cores, which other work
also used. `bin/lazyrep demo` passed in 83 s, with its downloads and build.

These worked as documented: every `cluster` subcommand, `status`, `verify`, `check`, the example, the
SQL views, `backup` and its append, `restore --list` and `--version`, `import`, the peer script, the
benchmark's variants, two drivers with `bench merge`, `init` and `certificates`; and from the release
archive `format` and `node`. The systemd units and the `measure-*` scripts were not run.

`.ci/run`, in its sequential form, passed the linters and the tests of every module but `system-tests` in
11 minutes. The system tests then got only a part of the two cores, and I stopped them 30 minutes after
the start, with four classes passed and none failed. `CertifierFaultTest` alone took 696 s. So the whole
run is not verified on two cores.

| found | fix |
|---|---|
| With one replica's engine down, `verify` waited for its timeout, compared nothing, and reported the serving replica as not verified. | At the timeout it excludes recovering replicas, and compares the others. |
| The README's `--dir cluster` put a password and the cluster secret where Git would add them. | The directory is ignored. |
| `bench merge` gave a parser's message without the file name for the empty report of a failed driver. | It names the file. |
| The documented build of the archive ran the linters on all modules (345 s), and did not say where the archive is. | The page has a command that took 56 s on more cores, and the path. |
| The steps for an attached server said to set a parameter that the sample lacks. | They say to add it. |
| Two pages had the table of SQLSTATEs, and they differed. | One has it. |

`import --check` reports an event trigger twice, once as a permission error. That is not fixed.
