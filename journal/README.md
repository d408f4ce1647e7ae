# Journal

Each page records a decision or a measurement: the problem, every option with its numbers, and what failed. A page describes the code of
its time, and can name settings that no longer exist. The [manual](../README.md#documentation) describes the current product.
[bugs/](bugs) has the cause and the fix of each bug.

## Measurements

- [Where the time goes in the on-sale](where-the-time-goes.md)
- [What the fixes of release 0.3.0 cost the on-sale](cost-of-0.3.0-fixes.md)
- [Goodput on separate machines](goodput-on-separate-machines.md)
- [Baseline](baseline.md)
- [What the correctness fixes cost the on-sale](correctness-cost.md)
- [The fixes of format 4, measured and checked together](cost-of-format-4-fixes.md)
- [Each design of the shorter path, measured alone](designs-measured-alone.md)
- [Measurements of faults, restarts, rebuilds and long runs](fault-measurements.md)
- [The figures of release 0.1.0](figures-of-the-first-release.md)
- [The builds behind the figures on separate machines](figures-on-separate-machines.md)
- [Separate machines](separate-machines.md)
- [The shorter path and parallel apply on separate machines](shorter-path-on-vms.md)
- [Sixteen replicas on one machine](one-machine-tuning.md)
- [The figures of formats 3 and 4](figures-of-formats-3-and-4.md)

## Certifiers

- [Noticing an accepted data loss](accepted-data-loss.md)
- [Certification and table versions](certification-and-table-versions.md)
- [The certifiers' cost and limit](certifier-cost.md)
- [A certifier's resident memory](certifier-memory.md)
- [Outcomes and times of past commits](commit-history.md)
- [Running SOFAJRaft over our own transport and log](consensus.md)
- [Replacing a slow leader](handover.md)
- [The leader's load](leader-load.md)
- [A lock table at the certifier leader](lock-table.md)
- [Pacing log entries and barrier rounds](pacing.md)
- [The restart rule](restart-rule.md)
- [Voting during a rebuild](voting-during-rebuilds.md)

## Dispatchers, routing and caches

- [One request fails only itself](request-isolation.md)
- [Admission control](admission-control.md)
- [Cold nodes](cold-nodes.md)
- [A dispatcher in the replica's process](combined-roles.md) (not adopted)
- [The cost of connections](connection-costs.md)
- [CPU per transaction in the dispatcher and the agent](cpu-per-transaction.md)
- [Sessions, batches and retries at the dispatcher](dispatcher-sessions.md)
- [Early snapshots and moves](early-snapshots.md)
- [Execution during the barrier](execution-during-the-barrier.md)
- [Explicit states of a batch and a pipeline](explicit-states.md)
- [One memory budget for each node](memory-budget.md)
- [Old snapshots](old-snapshots.md)
- [A replica that stayed overloaded](overload-collapse.md)
- [Prepared statements, portals and login defaults](prepared-statements-and-portals.md)
- [Routing by key](routing-by-key.md) (removed)
- [Cached rows that writesets keep current](row-cache.md)
- [Versions by key prefix, and the result cache](scopes-and-result-cache.md)
- [Replicas that are slow but alive](slow-replicas.md)
- [What a dispatcher's time is spent on](dispatcher-cost.md)

## Execution and apply on PostgreSQL

- [Routines on shared backends](backend-isolation.md)
- [The CPU priority of client backends](backend-priority.md)
- [Batching reads and apply on one machine](batching.md)
- [Bulk loads](bulk-copy.md)
- [The default collation](collation.md)
- [COMMIT without a round trip to the replica](commit-without-a-round-trip.md)
- [An analysis that fails closed](fail-closed-analysis.md)
- [A backend is reused only when it is proven idle](idle-backends.md)
- [Values behind views, routines and deferred triggers](indirect-values.md)
- [The engine's cost of interactive transactions](interactive-transaction-cost.md)
- [Key ranges instead of table locks](key-ranges.md)
- [Large transactions](large-transactions.md)
- [Lazy replicas and the active set](lazy-replicas.md)
- [Parallel apply on PostgreSQL](parallel-apply.md)
- [Capturing and applying rows on stock PostgreSQL](postgres-capture-and-apply.md)
- [Running client statements on PostgreSQL](postgres-execution.md)
- [The CPU cost of replay on PostgreSQL](postgres-replay-cost.md)
- [Running a stock PostgreSQL server under the agent](postgres-server.md)
- [Session state on shared PostgreSQL backends](postgres-session-state.md)
- [The CPU cost of an update on PostgreSQL](postgres-write-path.md)
- [Prefetching, and replicas whose data exceeds their memory](prefetching.md)
- [Values that outlive their moment](retained-values.md)
- [Shared backends](shared-backends.md)
- [Rows that replicas cannot apply](unappliable-rows.md)

## Locks, the lease and sequences

- [Sequences, advisory locks and notifications on stock PostgreSQL](cluster-wide-functions.md)
- [Commit in place, and READ COMMITTED on the replica](commit-in-place.md)
- [Contended rows](contention.md)
- [Drains that keep the locks of other replicas](drains.md)
- [When certification is skipped](certification-exemptions.md)
- [Lease state belongs to an epoch](lease-epochs.md)
- [The home lease](home-lease.md)
- [The home replica, READ COMMITTED and moves](home-replica.md) (partly replaced by the lease)
- [The lease in the dispatcher](lease-in-the-dispatcher.md)
- [The lease in the PostgreSQL engine](lease-in-the-engine.md)
- [Switching over to the lease](lease-switch-over.md)
- [The speed of locking workloads](locking-speed.md)
- [Identity values from the backend's native cache](native-leases.md)
- [Predicted footprints](predicted-footprints.md)
- [Row locks from the WAL](row-locks.md)
- [Sequences without repeats and gaps](sequence-positions.md)
- [Snapshots, table locks and advisory locks](snapshots-and-locks.md)

## Schema changes and catalogs

- [Reloading the catalog after a schema change](catalog-reload.md)
- [Index builds, validations and new columns beside the writers](concurrent-indexes.md)
- [Confining a schema change to its relations](confined-schema-changes.md)
- [DDL conflicts by partition](ddl-by-partition.md)
- [Which schema changes are applied early](ddl-work.md)
- [Listed extensions](listed-extensions.md)
- [The log owns roles and grants](local-roles.md)
- [Migrations under the lease](migrations-under-the-lease.md)
- [A snapshot must not outlive its locks](snapshots-and-schema-changes.md)
- [The settings of a client's index expressions](index-settings.md)
- [Object ids from the log, final at creation](object-ids.md)
- [Replicating DDL on stock PostgreSQL](postgres-ddl.md)
- [Replayed DDL, dangling references and the order of triggers](replayed-ddl-and-trigger-order.md)

## Backups, imports and the change stream

- [Base backups while one replica serves](backup-with-one-replica.md)
- [Backups and rebuilds](backups-and-rebuilds.md)
- [The change stream](change-stream.md)
- [Import and restore](import-and-restore.md)
- [An import refreshes materialized views itself](import-view-order.md)
- [Checksums in key ranges](key-range-checksums.md)
- [Operations that take hours](long-operations.md)
- [Backups that depend on an old log](old-logs.md)
- [Online import](online-import.md)
- [The durations of backups, rebuilds, imports and restores](operation-durations.md)
- [Proving at a start that no table file is truncated](page-inventory.md)
- [Resuming a copy after its source restarts](resumed-copies.md)
- [Streaming the WAL of an image, and room for the next backup](streamed-backup-wal.md)

## Operations

- [JVM options of a local cluster](local-jvm-options.md)
- [Commands, configuration and TLS](operator-interface.md)
- [Upgrades without downtime](rolling-upgrades.md)
- [Listing and ending sessions](session-activity.md)
- [A status page that is true in an incident](status-page.md)
- [Finding slow queries](slow-queries.md)

## The embedded engine

- [A grammar and ordered updates for the embedded engine](embedded-grammar.md)
- [Speed of the embedded engine](embedded-speed.md)
- [Storage of the embedded engine](embedded-storage.md)
- [Type rules of the embedded engine](embedded-type-rules.md)

## Tests and reviews

- [The promises of 0.2.0, checked](promise-check-of-0.2.0.md)
- [What real clients broke](application-compatibility.md)
- [Auditing scopes, cached results and dynamic SQL](audit.md)
- [The test runner](ci-design.md)
- [Design review and first use](design-review.md)
- [Checking the promises under faults](fault-verification.md)
- [The history checker](history-checker.md)
- [Comparing with one server while a replica lags](lagging-replica-test.md)
- [The benchmark's load driver](load-driver.md)
- [Differential tests of row locks and READ COMMITTED](lock-differential-tests.md)
- [Tests that were changed after they had failed](review-of-changed-tests.md)
- [Review of the tests that changed for format 5](review-of-tests-for-format-5.md)
- [Review of the tests that changed with the work on goodput](review-of-tests-for-goodput.md)
- [Review of the tests that changed for the lease](review-of-tests-for-the-lease.md)
- [Auditing SQL's corners](sql-audit.md)
- [The time of the test suite](test-suite-time.md)
- [Review of the tests that changed before release 0.2.0](review-of-tests-for-0.2.0.md)
- [Review of the tests that changed before release 0.3.0](review-of-tests-for-0.3.0.md)
