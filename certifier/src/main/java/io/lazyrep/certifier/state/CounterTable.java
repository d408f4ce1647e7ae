package io.lazyrep.certifier.state;

import io.lazyrep.core.certification.message.BackupCounters;
import io.lazyrep.core.certification.message.Command;
import io.lazyrep.core.certification.message.CommandResult;
import io.lazyrep.core.certification.message.SequenceDefinition;
import io.lazyrep.core.certification.message.SessionId;
import io.lazyrep.core.certification.message.SkippedVersions;
import io.lazyrep.core.runtime.InjectedFault;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The positions of the sequence counters. Snapshots and backups store them as one map of numbers,
 * in which the key of a field is the field's prefix followed by the counter's name.
 */
final class CounterTable {
  /**
   * A dropped counter stays until this many later ones are dropped, because older transactions can
   * still read it. It also stays while the log can be restored to a version before its drop.
   */
  static final int RETAINED_DROP_COUNT = 1024;

  /** A base backup is due once this many dropped counters wait for one. */
  static final int BACKUP_DROP_COUNT = 8 * RETAINED_DROP_COUNT;

  /** One grant takes at most this fraction of the remaining values, so that none runs out early. */
  private static final BigInteger MAX_GRANT_DIVISOR = BigInteger.valueOf(16);

  /** Precedes the image id and the key of a staged field. No sequence has it in its name. */
  private static final String STAGED_PREFIX = "\0staged ";

  private enum Field {
    /** The count of {@link Command.ReserveBlock}, which only logs of format 1 contain. */
    RESERVED_COUNT(""),
    VALUE("value:"),
    IS_CALLED("called:"),
    /** Increases with every change of the position, and with every reservation. */
    CHANGE_NUMBER("change:"),
    /** The change number of the last {@link Command.SetValue}. */
    EPOCH(BackupCounters.EPOCH_PREFIX),
    SET_TOKEN("token:"),
    /** The range of the values that a {@link Command.SetValue} has replaced. */
    LOWEST_REPLACED("lowest:"),
    HIGHEST_REPLACED("highest:"),
    /** Set from {@link Command.ResumeCounters} until the next change of the position. */
    IS_RESUMED(BackupCounters.RESUMED_PREFIX),
    HAS_CACHES("cached:"),
    /** The change number of the last draw, if that was a {@link Command.DrawExclusiveValues}. */
    EXCLUSIVE_CHANGE_NUMBER("exclusive:"),
    /** The change number of a {@link Command.ReserveCounter}, while its reservation lasts. */
    RESERVATION_NUMBER("reservation:"),
    RESERVATION_TIMEOUT_MILLIS("reservation timeout:"),
    DROP_NUMBER("dropped:"),
    /** At least the version that has dropped the counter. Formats 1 to 3 lack it. */
    DROP_VERSION("dropped at:");

    final String prefix;

    Field(String prefix) {
      this.prefix = prefix;
    }
  }

  private record Draw(SessionId session, long committedVersion) {}

  private final Map<String, Long> fields;

  /** Only a hint for the replicas, and therefore not stored. */
  private final Map<String, Draw> lastDraws = new HashMap<>();

  CounterTable(Map<String, Long> image) {
    fields = new LinkedHashMap<>(image);
  }

  Map<String, Long> exportImage() {
    return new LinkedHashMap<>(fields);
  }

  /** A backup can end before the drop of a counter, so a restore keeps every counter. */
  void raiseField(String key, long value) {
    if (!key.startsWith(Field.DROP_NUMBER.prefix) && !key.startsWith(Field.DROP_VERSION.prefix)) {
      fields.merge(key, value, Math::max);
    }
  }

  /** The decision to skip a version revokes the drops of a replica that has applied it. */
  void raiseCounter(Command.RaiseCounter command) {
    if (!fields.containsKey(command.name())) {
      SkippedVersions.findDecidedVersion(command.name()).ifPresent(this::revokeDropsFrom);
    }
    raiseField(command.name(), command.value());
  }

  /** The replicas repeat the drops of later versions when they apply those. */
  private void revokeDropsFrom(long firstVersion) {
    String prefix = Field.DROP_VERSION.prefix;
    exportImage()
        .forEach(
            (key, dropVersion) -> {
              if (key.startsWith(prefix) && dropVersion >= firstVersion) {
                fields.remove(key);
                fields.remove(Field.DROP_NUMBER.prefix + key.substring(prefix.length()));
              }
            });
  }

  long readField(String key) {
    return fields.getOrDefault(key, 0L);
  }

  void removeField(String key) {
    fields.remove(key);
  }

  void stageFields(Command.StageCounters command) {
    String prefix = formatStagedPrefix(command.imageId());
    command
        .fields()
        .forEach(
            (key, value) -> {
              raiseField(prefix + key, value);
              if (command.resumes() && key.startsWith(Field.HIGHEST_REPLACED.prefix)) {
                String name = key.substring(Field.HIGHEST_REPLACED.prefix.length());
                raiseField(prefix + Field.IS_RESUMED.prefix + name, 1);
              }
            });
  }

  /** Makes counters of the fields that were staged for {@code imageId}, and discards the others. */
  void adoptStagedFields(String imageId) {
    String prefix = formatStagedPrefix(imageId);
    exportImage()
        .forEach(
            (key, value) -> {
              if (key.startsWith(prefix)) {
                raiseField(key.substring(prefix.length()), value);
              }
            });
    discardStagedFields();
  }

  void discardStagedFields() {
    fields.keySet().removeIf(key -> key.startsWith(STAGED_PREFIX));
  }

  private static String formatStagedPrefix(String imageId) {
    return STAGED_PREFIX + imageId + " ";
  }

  long reserveBlock(Command.ReserveBlock block) {
    long first = getField(Field.RESERVED_COUNT, block.name());
    fields.put(block.name(), first + Math.min(block.count(), Long.MAX_VALUE - first));
    return first;
  }

  CommandResult.Position readPosition(SequenceDefinition sequence) {
    String name = sequence.counterName();
    if (fields.containsKey(Field.VALUE.prefix + name)) {
      CommandResult.Position stored = getStoredPosition(name);
      long furthest =
          getField(sequence.increment() > 0 ? Field.HIGHEST_REPLACED : Field.LOWEST_REPLACED, name);
      return getField(Field.IS_RESUMED, name) != 0 && !sequence.isAfter(stored.value(), furthest)
          ? new CommandResult.Position(furthest, true, stored.epoch(), stored.hasCaches())
          : stored;
    }
    SequenceDefinition.Origin origin = sequence.origin();
    long reservedCount = getField(Field.RESERVED_COUNT, name);
    if (reservedCount == 0) {
      return new CommandResult.Position(origin.value(), origin.isCalled(), 0, false);
    }
    BigInteger step = BigInteger.valueOf(origin.increment());
    BigInteger min = BigInteger.valueOf(sequence.minValue());
    BigInteger max = BigInteger.valueOf(sequence.maxValue());
    BigInteger value =
        BigInteger.valueOf(origin.isCalled() ? reservedCount : reservedCount - 1)
            .multiply(step)
            .add(BigInteger.valueOf(origin.value()));
    BigInteger excess = step.signum() > 0 ? value.subtract(max) : min.subtract(value);
    if (sequence.cycles() && excess.signum() > 0) {
      BigInteger cycleLength = max.subtract(min).divide(step.abs()).add(BigInteger.ONE);
      BigInteger index = excess.subtract(BigInteger.ONE).divide(step.abs()).mod(cycleLength);
      value = (step.signum() > 0 ? min : max).add(index.multiply(step));
    }
    return new CommandResult.Position(value.min(max).max(min).longValueExact(), true, 0, false);
  }

  CommandResult.Grant drawValues(Command.DrawValues draw, long committedVersion) {
    SequenceDefinition sequence = draw.sequence();
    String name = sequence.counterName();
    CommandResult.Position position = readPosition(sequence);
    boolean ascends = sequence.increment() > 0;
    BigInteger step = BigInteger.valueOf(sequence.increment());
    BigInteger end = BigInteger.valueOf(ascends ? sequence.maxValue() : sequence.minValue());
    BigInteger first =
        BigInteger.valueOf(position.value()).add(position.isCalled() ? step : BigInteger.ZERO);
    if (first.compareTo(end) == step.signum()) {
      if (!sequence.cycles()) {
        return new CommandResult.Grant(0, 0, 0, position, false, false);
      }
      first = BigInteger.valueOf(ascends ? sequence.minValue() : sequence.maxValue());
    }
    BigInteger count =
        end.subtract(first)
            .divide(step)
            .divide(MAX_GRANT_DIVISOR)
            .min(BigInteger.valueOf(draw.count()))
            .max(BigInteger.ONE);
    BigInteger last = first.add(count.subtract(BigInteger.ONE).multiply(step));
    long changeNumber = storePosition(name, last.longValueExact(), true);
    if (draw.isCached()) {
      setField(Field.HAS_CACHES, name, 1);
    }
    Draw previous = lastDraws.put(name, new Draw(draw.session(), committedVersion));
    return new CommandResult.Grant(
        first.longValueExact(),
        count.longValueExact(),
        changeNumber,
        position,
        previous != null && !previous.session().equals(draw.session()),
        previous != null && previous.committedVersion() == committedVersion);
  }

  /**
   * Precedes a draw, and returns whether that needs an invalidation of the replicas' caches.
   *
   * @param replacedChangeNumber that of the exclusive grant which its own holder replaces, or 0
   */
  boolean endExclusiveGrant(String name, long replacedChangeNumber) {
    Long changeNumber = fields.remove(Field.EXCLUSIVE_CHANGE_NUMBER.prefix + name);
    return changeNumber != null
        && changeNumber != replacedChangeNumber
        && !InjectedFault.KEEP_EXCLUSIVE_SEQUENCE_CACHE.isEnabled();
  }

  void recordExclusiveGrant(String name, CommandResult.Grant grant) {
    if (grant.count() > 0) {
      setField(Field.EXCLUSIVE_CHANGE_NUMBER, name, grant.changeNumber());
    }
  }

  void returnValues(Command.ReturnValues command) {
    restorePosition(command.counterName(), command.changeNumber(), command.lastUsedValue(), true);
  }

  void returnFirstValues(Command.ReturnFirstValues command) {
    restorePosition(command.counterName(), command.changeNumber(), command.firstValue(), false);
  }

  private void restorePosition(String name, long changeNumber, long value, boolean isCalled) {
    if (getField(Field.CHANGE_NUMBER, name) == changeNumber) {
      storePosition(name, value, isCalled);
    }
  }

  CommandResult runUnlessReserved(String name, Supplier<CommandResult> operation) {
    long number = getField(Field.RESERVATION_NUMBER, name);
    return number == 0
        ? operation.get()
        : new CommandResult.Reserved(number, getField(Field.RESERVATION_TIMEOUT_MILLIS, name));
  }

  CommandResult.Value reserveCounter(Command.ReserveCounter command) {
    String name = command.counterName();
    long number = incrementChangeNumber(name);
    setField(Field.RESERVATION_NUMBER, name, number);
    setField(Field.RESERVATION_TIMEOUT_MILLIS, name, command.timeoutMillis());
    return new CommandResult.Value(number);
  }

  /** Returns false unless the counter had the reservation {@code number}. */
  boolean endReservation(String name, long number) {
    if (!fields.remove(Field.RESERVATION_NUMBER.prefix + name, number)) {
      return false;
    }
    fields.remove(Field.RESERVATION_TIMEOUT_MILLIS.prefix + name);
    return true;
  }

  boolean isRepetition(Command.SetValue command) {
    String name = command.sequence().counterName();
    return getField(Field.EPOCH, name) != 0 && getField(Field.SET_TOKEN, name) == command.token();
  }

  /** The caller must invalidate the caches that the result reports. */
  CommandResult.Position setValue(Command.SetValue command) {
    String name = command.sequence().counterName();
    if (!isRepetition(command)) {
      long replacedValue = readPosition(command.sequence()).value();
      fields.merge(Field.LOWEST_REPLACED.prefix + name, replacedValue, Math::min);
      fields.merge(Field.HIGHEST_REPLACED.prefix + name, replacedValue, Math::max);
      setField(Field.EPOCH, name, storePosition(name, command.value(), command.isCalled()));
      setField(Field.SET_TOKEN, name, command.token());
    }
    CommandResult.Position position = getStoredPosition(name);
    fields.remove(Field.HAS_CACHES.prefix + name);
    return position;
  }

  void resumeCounters() {
    String prefix = Field.HIGHEST_REPLACED.prefix;
    for (String key : List.copyOf(fields.keySet())) {
      if (key.startsWith(prefix)) {
        setField(Field.IS_RESUMED, key.substring(prefix.length()), 1);
      }
    }
  }

  void recordUpgrade(long committedVersion) {
    fields.putIfAbsent(BackupCounters.UPGRADE_VERSION, committedVersion);
  }

  /** Returns the least version that the certifiers' base backup should have. */
  long getRequiredBackupVersion() {
    return Math.max(
        Math.max(
            fields.getOrDefault(BackupCounters.UNREPLAYABLE_VERSION, 0L),
            fields.getOrDefault(BackupCounters.UPGRADE_VERSION, 0L)),
        fields.getOrDefault(BackupCounters.EVICTABLE_VERSION, 0L));
  }

  /** {@code backupVersion} is that of the certifiers' base backup, or 0. */
  void dropCounters(List<String> names, long committedVersion, long backupVersion) {
    if (names.isEmpty()) {
      return;
    }
    String prefix = Field.DROP_NUMBER.prefix;
    List<Map.Entry<String, Long>> earlierDrops =
        fields.entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(prefix))
            .map(Map.Entry::copyOf)
            .sorted(Map.Entry.comparingByValue())
            .toList();
    long number = earlierDrops.isEmpty() ? 0 : earlierDrops.get(earlierDrops.size() - 1).getValue();
    int waitingCount = names.size();
    for (int index = 0; index < earlierDrops.size(); index++) {
      String name = earlierDrops.get(index).getKey().substring(prefix.length());
      long dropVersion =
          fields.computeIfAbsent(Field.DROP_VERSION.prefix + name, key -> committedVersion);
      if (dropVersion > backupVersion) {
        waitingCount++;
      } else if (index < earlierDrops.size() - RETAINED_DROP_COUNT) {
        evictCounter(name, dropVersion);
      }
    }
    for (String name : names) {
      fields.putIfAbsent(prefix + name, ++number);
      fields.putIfAbsent(Field.DROP_VERSION.prefix + name, committedVersion);
    }
    if (waitingCount >= BACKUP_DROP_COUNT && getRequiredBackupVersion() <= backupVersion) {
      raiseField(BackupCounters.EVICTABLE_VERSION, committedVersion);
    }
  }

  private void evictCounter(String name, long dropVersion) {
    raiseField(BackupCounters.EVICTED_VERSION, dropVersion);
    lastDraws.remove(name);
    for (Field field : Field.values()) {
      fields.remove(field.prefix + name);
    }
  }

  private CommandResult.Position getStoredPosition(String name) {
    return new CommandResult.Position(
        getField(Field.VALUE, name),
        getField(Field.IS_CALLED, name) != 0,
        getField(Field.EPOCH, name),
        getField(Field.HAS_CACHES, name) != 0);
  }

  /** Returns the new change number. */
  private long storePosition(String name, long value, boolean isCalled) {
    fields.replace(Field.IS_RESUMED.prefix + name, 0L);
    setField(Field.VALUE, name, value);
    setField(Field.IS_CALLED, name, isCalled ? 1 : 0);
    return incrementChangeNumber(name);
  }

  private long incrementChangeNumber(String name) {
    return fields.merge(Field.CHANGE_NUMBER.prefix + name, 1L, Long::sum);
  }

  private long getField(Field field, String name) {
    return fields.getOrDefault(field.prefix + name, 0L);
  }

  private void setField(Field field, String name, long value) {
    fields.put(field.prefix + name, value);
  }
}
