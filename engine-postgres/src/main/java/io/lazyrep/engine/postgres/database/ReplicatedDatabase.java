package io.lazyrep.engine.postgres.database;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.runtime.Scheduler;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.engine.postgres.apply.Applier;
import io.lazyrep.engine.postgres.apply.EarlyApplier;
import io.lazyrep.engine.postgres.apply.ExclusiveLockHistory;
import io.lazyrep.engine.postgres.apply.SnapshotGate;
import io.lazyrep.engine.postgres.capture.CaptureContext;
import io.lazyrep.engine.postgres.capture.IndexKeyVerifier;
import io.lazyrep.engine.postgres.capture.KeyDeriver;
import io.lazyrep.engine.postgres.capture.LargeContext;
import io.lazyrep.engine.postgres.capture.RoundTripVerifier;
import io.lazyrep.engine.postgres.capture.RowSizeVerifier;
import io.lazyrep.engine.postgres.capture.TransactionCapture;
import io.lazyrep.engine.postgres.capture.WalTracker;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.Connector;
import io.lazyrep.engine.postgres.connection.LockTableRecovery;
import io.lazyrep.engine.postgres.home.InPlaceCommitter;
import io.lazyrep.engine.postgres.index.IndexChanges;
import io.lazyrep.engine.postgres.schema.SchemaInstaller;
import io.lazyrep.engine.postgres.schema.SessionSettings;
import io.lazyrep.engine.postgres.verify.ChecksumSnapshot;
import io.lazyrep.replica.engine.EngineSnapshot;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated data of one run of the server: its schema, the capture of client transactions and
 * the applier. It belongs to the connector's event loop.
 */
public final class ReplicatedDatabase {
  private static final int SECRET_BYTES = 16;
  private static final int MAX_COPIED_TABLES = 1000;

  /** Only an ACCESS EXCLUSIVE lock on a table blocks the computation of its keys. */
  private static final String KEY_LOCK_TIMEOUT = "250ms";

  /** Below the applier's 2 MB, so that a deeply nested value that is read here is read there. */
  private static final String KEY_STACK_DEPTH = "1536kB";

  private final Connector connector;
  private final Applier applier;
  private final CaptureContext captureContext;
  private final List<BackendConnection> connections;

  private ReplicatedDatabase(
      Connector connector, CaptureContext captureContext, List<BackendConnection> connections) {
    this.connector = connector;
    this.applier = captureContext.applier();
    this.captureContext = captureContext;
    this.connections = connections;
  }

  /**
   * Lets large transactions take their locks. Only a {@code BlockerResolver} ends a wait for them.
   */
  public void startEarlyApplies() {
    if (captureContext.large() != null) {
      applier.getEarlyApplier().joinCluster(captureContext.large().membership());
    }
  }

  /** Opens the database without exporting metrics, and keeps every transaction in memory. */
  public static CompletableFuture<ReplicatedDatabase> open(
      Connector connector, ClusterConfig cluster) {
    return open(connector, cluster, new SimpleMeterRegistry(), null);
  }

  /** Creates whatever the database lacks, and reads its position and schema. */
  public static CompletableFuture<ReplicatedDatabase> open(
      Connector connector,
      ClusterConfig cluster,
      MeterRegistry metrics,
      @Nullable LargeContext large) {
    Map<String, String> keySettings = SessionSettings.createAgentSettings();
    keySettings.put("lock_timeout", KEY_LOCK_TIMEOUT);
    keySettings.put("default_transaction_isolation", "read committed");
    keySettings.put("max_stack_depth", KEY_STACK_DEPTH);
    return SchemaInstaller.createDatabase(connector, cluster)
        .thenCompose(created -> connector.connectAsSuperuser(keySettings))
        .thenCompose(
            keyConnection ->
                connector
                    .connectAsSuperuser(
                        SessionSettings.createApplierSettings(
                            cluster.get(PostgresSettings.FILLFACTOR)))
                    .thenCompose(
                        connection ->
                            install(
                                connector, cluster, metrics, large, connection, keyConnection)));
  }

  private static CompletableFuture<ReplicatedDatabase> install(
      Connector connector,
      ClusterConfig cluster,
      MeterRegistry metrics,
      @Nullable LargeContext large,
      BackendConnection applierConnection,
      BackendConnection keyConnection) {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    Executor eventLoop = connector.getEventLoop();
    return SchemaInstaller.installObjects(applierConnection, secret)
        .thenCompose(
            installed ->
                applierConnection.executeScript("CALL lazyrep_internal.drop_temporary_objects()"))
        .thenCompose(dropped -> Applier.open(applierConnection, connector, cluster, metrics))
        .thenCompose(
            applier ->
                WalTracker.open(connector, applier.getLockTableRecovery())
                    .thenApply(
                        walTracker ->
                            new ReplicatedDatabase(
                                connector,
                                new CaptureContext(
                                    applier,
                                    new KeyDeriver(keyConnection),
                                    new RoundTripVerifier(keyConnection),
                                    new RowSizeVerifier(keyConnection),
                                    new IndexKeyVerifier(keyConnection),
                                    walTracker,
                                    eventLoop,
                                    secret,
                                    large,
                                    Caffeine.newBuilder()
                                        .maximumSize(MAX_COPIED_TABLES)
                                        .executor(Runnable::run)
                                        .build()),
                                List.of(
                                    applierConnection,
                                    keyConnection,
                                    walTracker.getConnection(),
                                    walTracker.getFlushConnection()))));
  }

  public LogPosition getPosition() {
    return applier.getPosition();
  }

  /** The schema of every snapshot that can still write. A schema change replaces the object. */
  public Catalog getCatalog() {
    return applier.getCatalog();
  }

  /** Implements {@code Engine.apply}, except for aborting the transactions that block it. */
  public CompletableFuture<Void> apply(List<CommittedWriteset> batch) {
    return applier.apply(batch);
  }

  /** Implements {@code Engine.planApply}. */
  public void planApply(List<CommittedWriteset> batch) {
    applier.planApply(batch);
  }

  /** Implements {@code Engine.getIncompleteBatchEnd}. */
  public @Nullable LogPosition getIncompleteBatchEnd() {
    return applier.getIncompleteBatchEnd();
  }

  /** The backend that computes conflict keys and verifies row images. */
  public int getKeyProcessId() {
    return captureContext.keyDeriver().getProcessId();
  }

  public LockTableRecovery getLockTableRecovery() {
    return applier.getLockTableRecovery();
  }

  public SnapshotGate getSnapshotGate() {
    return applier.getGate();
  }

  /** The backends of the applier that can be waiting for a lock. */
  public List<Integer> listBusyApplierProcessIds() {
    return applier.listBusyProcessIds();
  }

  /** Rolls back a schema change that has failed in {@link #apply}, so that it can be repeated. */
  public CompletableFuture<Void> rollBackApply() {
    return applier.rollBack();
  }

  /** Implements {@code Engine.openSnapshot}. */
  public CompletableFuture<EngineSnapshot> openSnapshot() {
    return ChecksumSnapshot.open(connector, applier);
  }

  /** See {@link Applier#adoptCommit}. */
  public CompletableFuture<Void> adoptCommit(
      CommittedWriteset writeset, Supplier<CompletableFuture<Boolean>> commit) {
    return applier.adoptCommit(writeset, commit);
  }

  /** See {@link Applier#hasStoredVersion}. */
  public CompletableFuture<Boolean> hasStoredVersion(long version) {
    return applier.hasStoredVersion(version);
  }

  public InPlaceCommitter createInPlaceCommitter(Scheduler scheduler, MeterRegistry metrics) {
    return new InPlaceCommitter(applier, captureContext.secret(), scheduler, metrics);
  }

  /** At least the version of the last schema change. */
  public long getSchemaVersion() {
    return applier.getSchemaVersion();
  }

  /** Commits an extracted transaction that has no writeset. */
  public CompletableFuture<Void> commitLocally(BackendConnection client) {
    return sealAndCommit(client, null);
  }

  /** Refuses further writes of an extracted transaction. See {@link #sealAndCommit}. */
  public void enqueueSeal(BackendConnection client, @Nullable LogPosition position) {
    client.enqueue(
        "SELECT lazyrep_internal.seal_transaction("
            + "lazyrep_internal.unwrap_secret($1), $2::pg_catalog.int8, $3::pg_catalog.int8)",
        captureContext.secret(),
        position == null ? null : position.version(),
        position == null ? null : position.hash());
  }

  /** Commits an extracted transaction, with the {@code position} of its writeset if it has one. */
  public CompletableFuture<Void> sealAndCommit(
      BackendConnection client, @Nullable LogPosition position) {
    enqueueSeal(client, position);
    client.enqueue("SET TRANSACTION READ ONLY");
    CompletableFuture<?> commit = client.enqueue("COMMIT");
    // A cancel signal can fail the segment after its COMMIT has succeeded.
    return client.sync().exceptionallyCompose(failure -> commit.thenRun(() -> {}));
  }

  /** Suspends the row triggers for the session of {@code client}, until its next RESET ALL. */
  public void enqueueTriggerSuspension(BackendConnection client) {
    client.enqueue(
        "SELECT lazyrep_internal.suspend_row_triggers(lazyrep_internal.unwrap_secret($1))",
        captureContext.secret());
  }

  /** {@code client} is the connection of the transaction. */
  public TransactionCapture createCapture(BackendConnection client) {
    return new TransactionCapture(captureContext, client);
  }

  public boolean hasPendingIndexes() {
    return !applier.getPendingIndexes().getMemberships().isEmpty();
  }

  public EarlyApplier getEarlyApplier() {
    return applier.getEarlyApplier();
  }

  /** Creates the one registry of index changes, which the applier then consults. */
  public IndexChanges createIndexChanges(BackendConnection catalogConnection, Scheduler scheduler) {
    IndexChanges changes =
        new IndexChanges(connector, catalogConnection, applier, scheduler, captureContext.secret());
    applier.setPendingIndexes(changes);
    return changes;
  }

  public int getApplierProcessId() {
    return applier.getProcessId();
  }

  /** Whether the applier's backend is applying a batch, or the trial of a schema change. */
  public boolean isApplierBusy() {
    return applier.isBusy();
  }

  /** The listener runs whenever {@link #isApplierBusy} turns true. */
  public void setApplierBusyListener(Runnable listener) {
    applier.setBusyListener(listener);
  }

  /**
   * Whether a statement that has completed saw the right rows. It did not if one of {@code tables}
   * was truncated or rewritten after its snapshot.
   *
   * @param tables null if they are unknown
   */
  public boolean isSnapshotValid(long snapshotVersion, @Nullable List<String> tables) {
    return applier.getRewrites().isSnapshotValid(snapshotVersion, tables);
  }

  /**
   * Like {@link #isSnapshotValid}, for a statement that has used only the relations {@code oids}.
   */
  public boolean isSnapshotValidFor(long snapshotVersion, List<Long> oids) {
    return applier.getRewrites().isSnapshotValidFor(snapshotVersion, oids);
  }

  /** See {@code PendingIndexes.getReindexEpoch}. */
  public long getReindexEpoch() {
    return applier.getPendingIndexes().getReindexEpoch();
  }

  public ExclusiveLockHistory getExclusiveLocks() {
    return applier.getExclusiveLocks();
  }

  /** Completes with the cause when one of its permanent connections has ended. */
  public CompletableFuture<Throwable> getCloseFuture() {
    CompletableFuture<Throwable> future = new CompletableFuture<>();
    connections.forEach(connection -> connection.getCloseFuture().thenAccept(future::complete));
    return future;
  }

  public void close() {
    applier.getEarlyApplier().close();
    connections.forEach(BackendConnection::close);
  }
}
