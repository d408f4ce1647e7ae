package io.lazyrep.cli.transfer;

import io.lazyrep.cli.admin.Polling;
import io.lazyrep.core.certification.message.Verdict;
import io.lazyrep.core.writeset.CommittedWriteset;
import io.lazyrep.core.writeset.LogPosition;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.TransactionId;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.importer.ChangeTranslator;
import io.lazyrep.engine.postgres.importer.UnresumableImportException;
import io.lazyrep.engine.postgres.importer.decoding.SpoolPosition;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/**
 * Commits each writeset of an online import exactly once, to the staging engine and to the cluster.
 *
 * <p>It records the writeset first, and repeats both steps after an interruption. The engine goes
 * before the cluster, so that no replica receives a writeset that cannot be applied.
 */
final class ImportCommitter {
  /**
   * The last writeset, which may be committed or not.
   *
   * @param position in the source's changes, after this writeset
   * @param engineVersion of the staging engine, before this writeset
   * @param snapshotVersion the cluster's version of the previous writeset, or a later one with the
   *     same data
   * @param issuer of its transaction ids
   * @param isLast whether it admits clients to the cluster
   */
  record LastWriteset(
      SpoolPosition position,
      long engineVersion,
      long snapshotVersion,
      long issuer,
      boolean isLast,
      byte[] changes) {}

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  private final BlockingReactor loop;
  private final ImportDirectory directory;
  private final StagingEngine engine;
  private final ChangeTranslator translator;
  private final SecureRandom random = new SecureRandom();
  private volatile SpoolPosition position = SpoolPosition.START;
  private long version = ImportOptions.IMPORTED_VERSION;
  private boolean isClusterOpen;

  /** The end of the cluster's log that holds no client's change. */
  private LogPosition logPosition;

  /** Completes the last writeset of an earlier run. */
  ImportCommitter(
      BlockingReactor loop,
      ImportDirectory directory,
      StagingEngine engine,
      ChangeTranslator translator)
      throws IOException {
    this.loop = loop;
    this.directory = directory;
    this.engine = engine;
    this.translator = translator;
    LastWriteset last = directory.readRecord(LastWriteset.class).orElse(null);
    if (last == null) {
      logPosition = engine.getPosition();
      directory.writeRecord(LogPosition.class, logPosition);
    } else {
      logPosition = directory.readRecord(LogPosition.class).orElse(LogPosition.START);
      completeWriteset(last);
    }
  }

  /** The position after the last committed writeset. Any thread may call it. */
  SpoolPosition getPosition() {
    return position;
  }

  /** The cluster's version of the last committed writeset. */
  long getVersion() {
    return version;
  }

  boolean isClusterOpen() {
    return isClusterOpen;
  }

  void commitChanges(SpoolPosition nextPosition, byte[] changes) throws IOException {
    commitWriteset(nextPosition, changes, false);
  }

  /** Commits the schema change that admits clients. */
  void openCluster(SpoolPosition nextPosition, byte[] changes) throws IOException {
    commitWriteset(nextPosition, changes, true);
  }

  private void commitWriteset(SpoolPosition nextPosition, byte[] changes, boolean isLast)
      throws IOException {
    translator.flushEngine();
    LastWriteset last =
        new LastWriteset(
            nextPosition,
            engine.getPosition().version(),
            version,
            random.nextLong(),
            isLast,
            changes);
    directory.writeRecord(LastWriteset.class, last);
    completeWriteset(last);
  }

  private void completeWriteset(LastWriteset first) throws IOException {
    LastWriteset last = first;
    while (!tryWriteset(last)) {
      // A read-only transaction that locks a table also causes a conflict.
      long committedVersion = loop.fetchCommittedVersion();
      logPosition = LogScan.skipEmptyCommits(loop, logPosition, committedVersion);
      if (logPosition.version() != committedVersion || committedVersion == last.snapshotVersion()) {
        throw createWriteFailure(Verdict.Cause.CONFLICT);
      }
      last =
          new LastWriteset(
              last.position(),
              last.engineVersion(),
              committedVersion,
              random.nextLong(),
              last.isLast(),
              last.changes());
      directory.writeRecord(LastWriteset.class, last);
    }
  }

  /** Returns false after a conflict, when only the engine has the writeset. */
  private boolean tryWriteset(LastWriteset last) throws IOException {
    // It conflicts with every commit of a client, after which its rows might not apply.
    List<TableAccess> tables =
        translator.listRootNames().stream()
            .map(
                name ->
                    new TableAccess(
                        name,
                        TableAccess.Mode.EXCLUSIVE,
                        last.snapshotVersion(),
                        new long[0],
                        new long[0]))
            .toList();
    Writeset writeset =
        new Writeset(
            last.snapshotVersion(),
            ChangeTranslator.containsStatement(last.changes()),
            true,
            tables,
            List.of(),
            last.changes());
    if (engine.getPosition().version() == last.engineVersion()) {
      engine.applyWritesets(List.of(CommittedWriteset.append(engine.getPosition(), writeset)));
    } else if (engine.getPosition().version() != last.engineVersion() + 1) {
      throw new UnresumableImportException(
          "the local copy is at version %d, expected %d"
              .formatted(engine.getPosition().version(), last.engineVersion()));
    }
    OptionalLong commitVersion = certifyWriteset(last, writeset);
    if (commitVersion.isEmpty()) {
      return false;
    }
    version = commitVersion.getAsLong();
    position = last.position();
    isClusterOpen = last.isLast();
    if (!isClusterOpen) {
      advanceLogPosition(writeset);
    }
    return true;
  }

  private void advanceLogPosition(Writeset writeset) throws IOException {
    logPosition = LogScan.skipEmptyCommits(loop, logPosition, version - 1);
    if (logPosition.version() == version - 1) {
      logPosition = CommittedWriteset.append(logPosition, writeset).getPosition();
      directory.writeRecord(LogPosition.class, logPosition);
    }
  }

  private static UnresumableImportException createWriteFailure(Verdict.Cause cause) {
    return new UnresumableImportException(
        "a client has written to the cluster before the cutover (" + cause + ")");
  }

  /**
   * Returns nothing after a conflict. The ids are the same in every run, so the certifier repeats
   * the verdicts that it has given.
   */
  private OptionalLong certifyWriteset(LastWriteset last, Writeset writeset) throws IOException {
    for (long attempt = 0; ; attempt++) {
      Verdict verdict =
          loop.certifyWriteset(
              new TransactionId(last.snapshotVersion(), last.issuer(), attempt), writeset);
      Verdict.Cause cause =
          verdict instanceof Verdict.Aborted abort ? abort.cause() : Verdict.Cause.SNAPSHOT_TOO_OLD;
      if (verdict instanceof Verdict.Committed committed) {
        return OptionalLong.of(committed.version());
      } else if (cause == Verdict.Cause.CONFLICT) {
        return OptionalLong.empty();
      } else if (cause == Verdict.Cause.SNAPSHOT_TOO_OLD && last.isLast()) {
        // Only the clients that this writeset admitted can have made the certifier forget it.
        return OptionalLong.of(last.snapshotVersion() + 1);
      } else if (cause == Verdict.Cause.LEASED) {
        // A reader has taken a lock, which it loses.
        loop.removeHome();
        continue;
      } else if (cause != Verdict.Cause.REFUSED) {
        throw createWriteFailure(cause);
      }
      System.out.println(
          "  the certifiers do not accept writes (" + cause + "); see lazyrep status");
      Polling.sleep(RETRY_INTERVAL);
    }
  }
}
