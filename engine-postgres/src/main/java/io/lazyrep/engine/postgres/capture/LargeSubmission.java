package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.large.LargeUpload;
import io.lazyrep.core.memory.MemoryBudget;
import io.lazyrep.core.memory.Reservation;
import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.apply.EarlyApplier;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.CaptureErrors;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.connection.PostgresException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a large transaction from its row events to its commit record. A worker thread reads the
 * events several times, and waits for each call that it makes on the event loop.
 *
 * <p>The ordinary writeset of one sample event for each run is the <i>header</i>. It has passed
 * every check that depends only on which tables a transaction uses, and holds its table locks.
 */
final class LargeSubmission {
  /** The chunks that are being compressed, and the counts of {@link ImageCanceller}. */
  private static final long WORKING_BYTES = 6L * ChunkWriter.MAX_PENDING_BYTES;

  /** The copies of an event that is larger than a chunk. */
  private static final int COPY_COUNT = 4;

  /** What {@link CapturedChanges} contributes. */
  interface Source {
    /** Blocks. */
    RowLayout createLayout();

    /** The events that are no row events. */
    List<CaptureEvent> getOtherEvents();

    CompletableFuture<Writeset> buildHeader(List<CaptureEvent> samples);

    ConflictKeyBuilder createKeyBuilder(Catalog catalog, List<CaptureEvent> events);

    /** The steps that write rows which other transactions write too. */
    List<Step> listFinalSteps();

    /** Returns the tables that the schema change invalidates, once its trial has passed. */
    CompletableFuture<Set<String>> checkTrial(long largeId);
  }

  /** {@code invalidatedTables} is empty unless it is a schema change. */
  record Result(Writeset commitRecord, Set<String> invalidatedTables) {}

  private record Header(Writeset writeset, Catalog catalog) {}

  private final CaptureContext context;
  private final LargeContext large;

  private final Source source;
  private final UnaryOperator<Writeset> headerFinisher;
  private final long largeId = new SecureRandom().nextLong();
  private final Reservation memory = MemoryBudget.getNodeBudget().createReservation();
  private final List<TableName> truncatedTables = new ArrayList<>();
  private @Nullable LargeUpload upload;
  private Function<Command.AddPart, Command> partWrapper = part -> part;
  private boolean isClosed;

  LargeSubmission(CaptureContext context, Source source, UnaryOperator<Writeset> headerFinisher) {
    this.headerFinisher = headerFinisher;
    this.context = context;
    this.large = Objects.requireNonNull(context.large());

    this.source = source;
  }

  /** {@code isInPlace} tells whether the client's transaction keeps its locks until its commit. */
  CompletableFuture<Result> start(boolean isInPlace, Function<Command.AddPart, Command> wrapper) {
    partWrapper = wrapper;
    CompletableFuture<?> ownApply =
        context.applier().getEarlyApplier().addOrigin(largeId, isInPlace);
    return CompletableFuture.supplyAsync(() -> submitTransaction(ownApply), LargeContext.WORKERS)
        .handleAsync(
            (result, failure) -> {
              close();
              memory.release();
              context.applier().getEarlyApplier().removeOrigin(largeId);
              if (failure == null) {
                return result;
              }
              throw Futures.unwrap(failure) instanceof UncheckedIOException exception
                  ? new SqlErrorException(CaptureErrors.createSpoolError(exception))
                  : new CompletionException(Futures.unwrap(failure));
            },
            context.eventLoop());
  }

  /** Aborts the transaction, unless it has returned its commit record. */
  void close() {
    isClosed = true;
    if (upload != null) {
      upload.close();
    }
  }

  private Result submitTransaction(CompletableFuture<?> ownApply) {
    RowLayout layout = source.createLayout();
    Header built = context.awaitOnLoop(() -> buildHeader(layout));
    Writeset header = built.writeset();
    Catalog catalog = built.catalog();
    List<CaptureEvent> lockEvents =
        source.getOtherEvents().stream()
            .filter(event -> event.kind() != CaptureEvent.NOTIFICATION)
            .toList();
    KeyStreamer keys =
        new KeyStreamer(
            context,
            catalog,
            layout,
            header,
            events ->
                source.createKeyBuilder(
                    catalog, Stream.concat(lockEvents.stream(), events.stream()).toList()));
    LargeUpload started = context.awaitOnLoop(() -> createUpload(headerFinisher.apply(header)));
    context.awaitOnLoop(started::begin);
    // The keys precede the rows, because only their locks keep conflicting writers away from the
    // early apply: under the lease they are not certified.
    keys.streamKeys(accesses -> context.awaitOnLoop(() -> started.addKeys(accesses)));
    logSteps(catalog, layout, started);
    return context.awaitOnLoop(() -> awaitReplicas(header, started, ownApply));
  }

  private CompletableFuture<Header> buildHeader(RowLayout layout) {
    reserveMemory(layout);
    Catalog catalog = context.applier().getCatalog();
    return source
        .buildHeader(layout.getRuns().stream().map(RowLayout.Run::sample).toList())
        .thenApply(writeset -> new Header(writeset, catalog));
  }

  private void reserveMemory(RowLayout layout) {
    long maxEventBytes = layout.streamBlocks().mapToLong(RowBlock::maxEventBytes).max().orElse(0);
    long blockCount = layout.streamBlocks().count();
    memory.resize(
        Math.min(WORKING_BYTES, COPY_COUNT * blockCount * large.thresholdBytes())
            + COPY_COUNT * maxEventBytes,
        "the large transaction on the replica");
  }

  private CompletableFuture<LargeUpload> createUpload(Writeset header) {
    EarlyApplier.Membership member = large.membership();
    upload =
        new LargeUpload(
            member.scheduler(), member.certifier(), largeId, large.bytesPerSecond(), header);
    upload.setPartWrapper(partWrapper);
    if (isClosed) {
      upload.close();
    }
    return CompletableFuture.completedFuture(upload);
  }

  private void logSteps(Catalog catalog, RowLayout layout, LargeUpload started) {
    ChunkWriter writer = new ChunkWriter(context, started);
    new StepStreamer(
            catalog,
            source.getOtherEvents(),
            layout,
            large.directory(),
            step -> {
              if (step instanceof Step.Truncate truncate) {
                truncatedTables.addAll(truncate.tables());
              }
              writer.addStep(step);
            })
        .streamSteps();
    writer.finish();
  }

  private CompletableFuture<Result> awaitReplicas(
      Writeset header, LargeUpload started, CompletableFuture<?> ownApply) {
    CompletableFuture<Set<String>> trial =
        header.changesSchema()
            ? source.checkTrial(largeId)
            : CompletableFuture.completedFuture(Set.of());
    CompletableFuture<Boolean> readiness = started.awaitReplicas();
    return CompletableFuture.anyOf(trial, readiness)
        .thenCompose(first -> trial)
        .thenCompose(passed -> readiness)
        .thenApply(
            isReady -> {
              if (!isReady || isClosed) {
                throw convertApplyFailure(ownApply);
              }
              List<Step> finalSteps = new ArrayList<>(source.listFinalSteps());
              finalSteps.add(new Step.EarlierTruncations(truncatedTables));
              return new Result(
                  started.createCommitRecord(new Changes(finalSteps).encode()), trial.join());
            });
  }

  /** The keys were locked, so no concurrent transaction can have caused an error in the rows. */
  private static SqlErrorException convertApplyFailure(CompletableFuture<?> ownApply) {
    Throwable cause = ownApply.handle((done, failure) -> failure).getNow(null);
    if (cause instanceof PostgresException error && !CaptureErrors.isTransient(error)) {
      return new SqlErrorException(
          SqlError.ofUnsupported(
              "the replicas cannot apply the transaction: " + error.getMessage(),
              "Store only values that their type accepts as input."));
    }
    return new SqlErrorException(
        SqlError.SERIALIZATION_FAILURE, "most replicas have rolled the large transaction back");
  }
}
