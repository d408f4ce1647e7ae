package io.lazyrep.engine.postgres.changestream;

import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.changestream.ChangeStreamRequest;
import io.lazyrep.core.large.LargeRecord;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.replica.engine.ChangeSource;
import io.lazyrep.replica.engine.ChangeSource.LogReader;
import io.lazyrep.replica.engine.EngineUnavailableException;

/**
 * Produces one consumer's stream from the log. It decodes only versions that this replica has
 * applied: their definitions are then recorded, and an operator has no reason to skip them.
 */
final class LogDecoder {
  private final BlockingCalls calls;
  private final ChangeSource.Context context;
  private final ChangeStreamRequest.Start request;
  private final SchemaHistory schema;
  private final StreamWriter writer;
  private final LargeTransactionReader largeTransactions;
  private SkippedVersions skippedVersions = SkippedVersions.NONE;
  private long appliedVersion;

  LogDecoder(BlockingCalls calls, ChangeSource.Context context, ChangeStreamRequest.Start request) {
    this.calls = calls;
    this.context = context;
    this.request = request;
    schema = new SchemaHistory(calls, request.publications());
    writer = new StreamWriter(calls, context, request);
    largeTransactions = new LargeTransactionReader(context, request.position().version() + 1);
  }

  /** Ends only with an exception. */
  void decodeLog() throws InterruptedException {
    readSkippedVersions();
    awaitApplied(request.committedVersion());
    schema.loadVersion(request.position().version());
    try (LogReader log = context.openLog(request.position().version() + 1)) {
      while (!Thread.interrupted()) {
        decodeNextVersion(log);
      }
    }
    throw new InterruptedException();
  }

  private void decodeNextVersion(LogReader log) throws InterruptedException {
    CommittedWriteset writeset = log.pollWriteset();
    if (writeset == null) {
      writer.flush();
      writeset = log.takeWriteset();
    }
    if (writeset.version() > appliedVersion) {
      writer.flush();
      awaitApplied(writeset.version());
    }
    decodeWriteset(skippedVersions.filterWriteset(writeset));
  }

  private void decodeWriteset(CommittedWriteset writeset) throws InterruptedException {
    if (SkippedVersions.isAnnouncement(writeset)) {
      readSkippedVersions();
    }
    if (writeset.changesSchema()) {
      // The consumer gets the earlier versions even if this one ends the stream.
      writer.flush();
      schema.beginSchemaChange(writeset.version());
      writer.invalidateDescriptions();
    }
    TransactionDecoder transaction = new TransactionDecoder(schema, writer);
    LargeRecord record = LargeRecord.decode(writeset.changes());
    if (record == null) {
      writer.useLsnsOf(writeset.version());
      transaction.decodeSteps(Changes.decode(writeset.changes()).steps());
    } else if (record instanceof LargeRecord.Commit commit) {
      largeTransactions.readChunks(
          commit.largeId(),
          writeset.version(),
          (partVersion, steps) -> {
            writer.useLsnsOf(partVersion);
            transaction.decodeSteps(steps);
          });
    } else {
      largeTransactions.observeRecord(writeset.version(), record);
    }
    if (writeset.changesSchema()) {
      schema.endSchemaChange();
    }
    writer.completeVersion();
  }

  private void awaitApplied(long version) throws InterruptedException {
    appliedVersion = context.awaitApplied(version);
    calls.requireRunningEngine();
  }

  /** The dispatcher must check the consumer's position against each new decision. */
  private void readSkippedVersions() throws InterruptedException {
    var counters = (CommandResult.Counters) calls.submitCommand(new Command.ReadCounters());
    skippedVersions = SkippedVersions.fromCounters(counters.values());
    if (skippedVersions.findLastVersion() != request.lastSkippedVersion()) {
      throw new EngineUnavailableException("an operator has skipped a version");
    }
  }
}
