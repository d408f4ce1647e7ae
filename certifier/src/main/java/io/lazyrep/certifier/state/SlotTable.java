package io.lazyrep.certifier.state;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommitSecond;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.changestream.Lsn;
import io.lazyrep.core.changestream.Slot;
import io.lazyrep.core.changestream.SlotCommand;
import io.lazyrep.core.changestream.SlotResult;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The replication slots. No verdict of a writeset depends on them. */
final class SlotTable {
  static final int MAX_SLOT_COUNT = 64;

  /**
   * Precedes a slot's name in the counter of the committed version at its last release. Its
   * consumer can have received that version without confirming it.
   */
  private static final String RELEASE_VERSION_PREFIX = "\0slot released ";

  /** The stored form. */
  record Image(List<Entry> entries) {
    static final Image EMPTY = new Image(List.of());
  }

  /** The session {@code owner} of the certifier client {@code clientId}. */
  record Holder(long clientId, SlotCommand.Owner owner) {}

  /**
   * The versions of {@link Slot}.
   *
   * @param pendingSecond the time of the version after {@code resumeVersion}, or {@link
   *     CommitTimes#UNKNOWN}
   * @param lastSkippedVersion the stream has omitted every skipped version up to this one
   */
  record Progress(
      long confirmedVersion, long resumeVersion, long pendingSecond, long lastSkippedVersion) {}

  /** One slot. */
  record Entry(
      String name,
      long id,
      long historyId,
      long retentionSeconds,
      boolean isTemporary,
      @Nullable Holder holder,
      Progress progress,
      @Nullable String invalidation) {

    boolean isOwnedBy(long token) {
      return holder != null && holder.owner().token() == token;
    }

    Entry withHolder(@Nullable Holder newHolder, boolean staysTemporary, long newRetentionSeconds) {
      return new Entry(
          name,
          id,
          historyId,
          newRetentionSeconds,
          staysTemporary,
          newHolder,
          progress,
          invalidation);
    }

    Entry withProgress(Progress newProgress) {
      return new Entry(
          name, id, historyId, retentionSeconds, isTemporary, holder, newProgress, invalidation);
    }

    /** Keeps the first cause. */
    Entry withInvalidation(String cause) {
      return invalidation != null
          ? this
          : new Entry(name, id, historyId, retentionSeconds, isTemporary, holder, progress, cause);
    }
  }

  private final Map<String, Entry> entries = new TreeMap<>();
  private final CommitTimes times;
  private final CounterTable counters;
  private final LongSupplier committedVersion;

  SlotTable(Image image, CommitTimes times, CounterTable counters, LongSupplier committedVersion) {
    image.entries().forEach(this::putEntry);
    this.times = times;
    this.counters = counters;
    this.committedVersion = committedVersion;
  }

  SlotResult applyCommand(long clientId, Command.ChangeSlots change) {
    entries.replaceAll(
        (name, entry) ->
            entry.historyId() < change.historyId()
                ? entry.withInvalidation("the cluster has continued after an accepted data loss")
                : entry);
    SlotCommand command = change.command();
    SqlError error = null;
    long lastSkippedVersion = 0;
    try {
      if (command instanceof SlotCommand.Create create) {
        createSlot(clientId, create, change.historyId());
      } else if (command instanceof SlotCommand.Acquire acquire) {
        lastSkippedVersion = acquireSlot(clientId, acquire);
      } else {
        changeSlot(command);
      }
    } catch (SqlErrorException refusal) {
      error = refusal.getError();
    }
    long version = committedVersion.getAsLong();
    return new SlotResult(error, listSlots(findSecond(version + 1)), version, lastSkippedVersion);
  }

  private void changeSlot(SlotCommand command) {
    if (command instanceof SlotCommand.Confirm confirm) {
      Entry entry = requireValid(getOwnedEntry(confirm.name(), confirm.ownerToken()));
      Progress previous = entry.progress();
      putEntry(
          entry.withProgress(
              createProgress(
                  Math.max(previous.confirmedVersion(), confirm.confirmedVersion()),
                  Math.max(previous.resumeVersion(), confirm.resumeVersion()),
                  previous)));
    } else if (command instanceof SlotCommand.Persist persist) {
      Entry entry = getEntry(persist.name());
      if (entry.id() != persist.id()) {
        throw new SqlErrorException(Slot.createMissingError(persist.name()));
      } else if (entry.isTemporary()) {
        putEntry(entry.withHolder(null, false, entry.retentionSeconds()));
      }
    } else if (command instanceof SlotCommand.Release release) {
      List.copyOf(entries.values()).stream()
          .filter(entry -> entry.isOwnedBy(release.ownerToken()))
          .filter(entry -> release.isFinal() || !entry.isTemporary())
          .forEach(this::releaseEntry);
    } else if (command instanceof SlotCommand.ReportLoss loss) {
      Entry entry =
          getOwnedEntry(loss.name(), loss.ownerToken())
              .withInvalidation("the cluster no longer has version " + loss.version());
      putEntry(entry);
      requireValid(entry);
    } else if (command instanceof SlotCommand.Drop drop) {
      Entry entry = entries.get(drop.name());
      if (entry != null && entry.id() == drop.id()) {
        requireNoOtherOwner(entry, drop.ownerToken());
        entries.remove(drop.name());
        counters.removeField(RELEASE_VERSION_PREFIX + drop.name());
      }
    }
  }

  private void createSlot(long clientId, SlotCommand.Create create, long historyId) {
    Entry existing = entries.get(create.name());
    if (existing != null) {
      if (existing.id() != create.id()) {
        throw new SqlErrorException(
            "42710", "replication slot \"" + create.name() + "\" already exists");
      }
      return;
    } else if (entries.size() >= MAX_SLOT_COUNT) {
      throw new SqlErrorException(
          new SqlError(
              "53400",
              "all " + MAX_SLOT_COUNT + " replication slots are in use",
              null,
              "Drop one."));
    }
    // A restored cluster has the counters of a backup, but not its slots.
    counters.removeField(RELEASE_VERSION_PREFIX + create.name());
    long version = committedVersion.getAsLong();
    putEntry(
        new Entry(
            create.name(),
            create.id(),
            historyId,
            create.retentionSeconds(),
            true,
            new Holder(clientId, create.owner()),
            new Progress(version, version, CommitTimes.UNKNOWN, readSkips().findLastVersion()),
            null));
  }

  /** Returns the last skipped version. */
  private long acquireSlot(long clientId, SlotCommand.Acquire acquire) {
    Entry entry = requireValid(getEntry(acquire.name()));
    requireNoOtherOwner(entry, acquire.owner().token());
    if (acquire.startVersion() > committedVersion.getAsLong()) {
      throw new SqlErrorException(
          new SqlError(
              "55000",
              "the requested start of the stream is after the end of the log, at %s"
                  .formatted(Lsn.format(Lsn.ofEnd(committedVersion.getAsLong()))),
              "The consumer's position belongs to another server or cluster.",
              "Reset that position, and copy the tables again."));
    }
    Progress progress = entry.progress();
    SkippedVersions skips = readSkips();
    if (skips.containsAnyVersion(
            progress.lastSkippedVersion() + 1,
            Math.max(acquire.startVersion(), progress.resumeVersion()))
        || skips.containsExposedVersion(
            progress.lastSkippedVersion() + 1,
            counters.readField(RELEASE_VERSION_PREFIX + entry.name()))) {
      entry =
          entry.withInvalidation("an operator has skipped a version that its consumer can have");
      putEntry(entry);
      requireValid(entry);
    }
    putEntry(
        entry
            .withHolder(
                new Holder(clientId, acquire.owner()),
                entry.isTemporary(),
                acquire.retentionSeconds())
            .withProgress(
                new Progress(
                    progress.confirmedVersion(),
                    progress.resumeVersion(),
                    progress.pendingSecond(),
                    skips.findLastVersion())));
    return skips.findLastVersion();
  }

  private SkippedVersions readSkips() {
    return SkippedVersions.fromCounters(counters.exportImage());
  }

  /** Must follow {@link CommitTimes#recordTime}. */
  void expireSlots(long epochSecond) {
    entries.replaceAll(
        (name, entry) -> {
          Progress previous = entry.progress();
          Progress progress =
              createProgress(previous.confirmedVersion(), previous.resumeVersion(), previous);
          return measureLagSeconds(progress, epochSecond) > entry.retentionSeconds()
              ? entry.withInvalidation(
                  "its consumer was more than %d s behind (dispatcher.slot_retention_ms)"
                      .formatted(entry.retentionSeconds()))
              : entry.withProgress(progress);
        });
  }

  private Progress createProgress(long confirmedVersion, long resumeVersion, Progress previous) {
    long pendingSecond =
        resumeVersion == previous.resumeVersion() ? previous.pendingSecond() : CommitTimes.UNKNOWN;
    if (pendingSecond == CommitTimes.UNKNOWN && resumeVersion < committedVersion.getAsLong()) {
      pendingSecond = findSecond(resumeVersion + 1);
    }
    return new Progress(
        confirmedVersion, resumeVersion, pendingSecond, previous.lastSkippedVersion());
  }

  /** Returns the current second for a future version. */
  private long findSecond(long version) {
    List<CommitSecond> seconds = times.listSeconds(version, committedVersion.getAsLong());
    return seconds.isEmpty() ? CommitTimes.UNKNOWN : seconds.get(0).epochSecond();
  }

  private static long measureLagSeconds(Progress progress, long epochSecond) {
    return progress.pendingSecond() == CommitTimes.UNKNOWN
        ? 0
        : Math.max(0, epochSecond - progress.pendingSecond());
  }

  /** Describes the slots at {@code epochSecond}. */
  List<Slot> listSlots(long epochSecond) {
    return entries.values().stream()
        .map(
            entry -> {
              Progress progress = entry.progress();
              Holder holder = entry.holder();
              return new Slot(
                  entry.name(),
                  entry.id(),
                  entry.isTemporary(),
                  progress.confirmedVersion(),
                  progress.resumeVersion(),
                  committedVersion.getAsLong() - progress.resumeVersion(),
                  measureLagSeconds(
                      createProgress(
                          progress.confirmedVersion(), progress.resumeVersion(), progress),
                      epochSecond),
                  holder == null ? 0 : holder.owner().processId(),
                  entry.invalidation());
            })
        .toList();
  }

  void revokeClient(long clientId) {
    for (Entry entry : List.copyOf(entries.values())) {
      if (entry.holder() != null && entry.holder().clientId() == clientId) {
        releaseEntry(entry);
      }
    }
  }

  List<Long> getClientIds() {
    return entries.values().stream()
        .<Long>mapMulti(
            (entry, output) -> {
              if (entry.holder() != null) {
                output.accept(entry.holder().clientId());
              }
            })
        .toList();
  }

  Image exportImage() {
    return new Image(List.copyOf(entries.values()));
  }

  private void releaseEntry(Entry entry) {
    if (entry.isTemporary()) {
      entries.remove(entry.name());
    } else {
      putEntry(entry.withHolder(null, false, entry.retentionSeconds()));
      counters.raiseField(RELEASE_VERSION_PREFIX + entry.name(), committedVersion.getAsLong());
    }
  }

  private void putEntry(Entry entry) {
    entries.put(entry.name(), entry);
  }

  private Entry getEntry(String name) {
    Entry entry = entries.get(name);
    if (entry == null) {
      throw new SqlErrorException(Slot.createMissingError(name));
    }
    return entry;
  }

  private Entry getOwnedEntry(String name, long ownerToken) {
    Entry entry = getEntry(name);
    if (!entry.isOwnedBy(ownerToken)) {
      throw new SqlErrorException(
          "08006",
          "the session has lost replication slot \"%s\", because its dispatcher was silent"
              .formatted(name));
    }
    return entry;
  }

  private static void requireNoOtherOwner(Entry entry, long ownerToken) {
    Holder holder = entry.holder();
    if (holder != null && !entry.isOwnedBy(ownerToken)) {
      throw new SqlErrorException(
          Slot.IN_USE,
          "replication slot \"%s\" is active for PID %d"
              .formatted(entry.name(), holder.owner().processId()));
    }
  }

  private static Entry requireValid(Entry entry) {
    if (entry.invalidation() != null) {
      throw new SqlErrorException(Slot.createInvalidationError(entry.name(), entry.invalidation()));
    }
    return entry;
  }
}
