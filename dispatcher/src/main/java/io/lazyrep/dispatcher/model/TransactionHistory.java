package io.lazyrep.dispatcher.model;

import io.lazyrep.core.execution.LockCall;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.sql.StatementKind;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The batches of an open transaction and their results, for a replay at a newer snapshot. If the
 * replay gives the same results, the client cannot tell it from a transaction that started later.
 */
public final class TransactionHistory {
  /** A replay gets the same result, and takes or releases no lock. */
  public record LockResult(LockCall call, boolean result) {}

  private record Entry(Batch batch, byte[] output, List<LockResult> lockResults) {}

  /** The limit of the statements, the parameters and the results together. */
  public static final int MAX_BYTES = 1 << 20;

  private static final int BYTES_PER_OPERATION = 64;
  private static final int TABLE_ID_BYTES = 4;

  /** What follows the table id in a field of a RowDescription. */
  private static final int COLUMN_ATTRIBUTE_BYTES = 14;

  private static final Pattern VOLATILE_RESULT =
      Pattern.compile(
          "\\b(now|nextval|random|timeofday|pg_backend_pid|(?=\\w*?(_timestamp|uuid|txid|xact_id))\\w++)\\s*+\\("
              + "|\\b((current_|local)time|returning\\b)",
          Pattern.CASE_INSENSITIVE);

  /** After a dot, the word belongs to a custom parameter. */
  private static final Pattern ROLE_PARAMETER =
      Pattern.compile("(?<!\\.)\\brole\\b", Pattern.CASE_INSENSITIVE);

  private enum State {
    /** No result depends on a snapshot yet. */
    BEFORE_SNAPSHOT,
    REPEATABLE,
    UNREPEATABLE
  }

  private final List<Entry> entries = new ArrayList<>(0);
  private final BitSet rolledBackIndexes = new BitSet(0);

  /** The entries with a lock that the client has asked for, and not only with those of writes. */
  private final BitSet lockingIndexes = new BitSet(0);

  private State state = State.BEFORE_SNAPSHOT;
  private long byteCount;
  private boolean hasRows;

  /** Records a batch that has succeeded. */
  public void addBatch(
      Batch batch, byte[] output, List<LockResult> lockResults, boolean takesExplicitLocks) {
    byteCount += estimateBytes(batch, output) + (long) BYTES_PER_OPERATION * lockResults.size();
    if (state == State.UNREPEATABLE || byteCount > MAX_BYTES) {
      discard();
      return;
    }
    lockingIndexes.set(entries.size(), takesExplicitLocks);
    entries.add(new Entry(batch, output, lockResults));
    state = batch.takesSnapshot() ? State.REPEATABLE : state;
    hasRows = hasRows || hasRows(output);
  }

  /** Whether {@link #addBatch} would stay within {@link #MAX_BYTES}. */
  public boolean hasCapacity(Batch batch, byte[] output) {
    return byteCount + estimateBytes(batch, output) <= MAX_BYTES;
  }

  /** Whether a recorded result has a row. */
  public boolean hasRows() {
    return hasRows;
  }

  private static long estimateBytes(Batch batch, byte[] output) {
    return batch.getByteCount()
        + output.length
        + (long) BYTES_PER_OPERATION * batch.getOperations().size();
  }

  /** Follows a result that is not recorded, or an effect that must not be repeated. */
  public void discard() {
    state = State.UNREPEATABLE;
    entries.clear();
  }

  public boolean isBeforeSnapshot() {
    return state == State.BEFORE_SNAPSHOT;
  }

  public boolean isRepeatable() {
    return state != State.UNREPEATABLE;
  }

  /** Whether the client has seen a value that a replay is unlikely to give again. */
  public boolean hasVolatileResult() {
    return entries.stream()
        .anyMatch(
            entry ->
                hasRows(entry.output())
                    && entry.batch().getStatements().stream()
                        .anyMatch(TransactionHistory::isVolatile));
  }

  /** Whether a statement can have taken a role by its name, which a replay resolves again. */
  public boolean mayAssignRole() {
    return entries.stream()
        .flatMap(entry -> entry.batch().getStatements().stream())
        .filter(
            statement ->
                statement.kind() == StatementKind.SET
                    || statement.statement().text().contains("set_config"))
        .anyMatch(statement -> ROLE_PARAMETER.matcher(statement.statement().text()).find());
  }

  /** Whether its statements are unlikely to hold a lock that their replay would wait for. */
  public boolean hasOnlyQueries() {
    return entries.stream()
        .flatMap(entry -> entry.batch().getStatements().stream())
        .allMatch(
            statement ->
                statement.kind() == StatementKind.QUERY
                    || (statement.kind() != StatementKind.LOCK && !statement.takesSnapshot()));
  }

  public List<Batch> listBatches() {
    return entries.stream().map(Entry::batch).toList();
  }

  /** Whether a statement has locked a table. */
  public boolean hasTableLocks() {
    return streamEffectiveBatches().anyMatch(batch -> !batch.getTableLocks().tables().isEmpty());
  }

  /** Whether the client can rely on a row or table lock that it has asked for. */
  public boolean holdsExplicitLocks() {
    return lockingIndexes.stream().anyMatch(index -> !rolledBackIndexes.get(index));
  }

  private Stream<Batch> streamEffectiveBatches() {
    return IntStream.range(0, entries.size())
        .filter(index -> !rolledBackIndexes.get(index))
        .mapToObj(entries::get)
        .map(Entry::batch);
  }

  public int getBatchCount() {
    return entries.size();
  }

  /** The batches from {@code firstIndex} on have lost their locks. */
  public void markRolledBack(int firstIndex) {
    rolledBackIndexes.set(Math.min(firstIndex, entries.size()), entries.size());
  }

  /** Returns all operations as one batch. */
  public Batch createReplay() {
    Batch replay = new Batch();
    entries.forEach(entry -> replay.addAll(entry.batch()));
    return replay;
  }

  public List<LockResult> listLockResults() {
    return entries.stream().flatMap(entry -> entry.lockResults().stream()).toList();
  }

  /** Whether {@code replayOutput} tells the client nothing else than the recorded results. */
  public boolean matchesOutput(ByteBuf replayOutput) {
    byte[][] outputs = entries.stream().map(Entry::output).toArray(byte[][]::new);
    return isBeforeSnapshot()
        || Arrays.equals(normalize(Unpooled.wrappedBuffer(outputs)), normalize(replayOutput));
  }

  private static boolean isVolatile(ParsedStatement statement) {
    return VOLATILE_RESULT.matcher(statement.statement().text()).find();
  }

  private static boolean hasRows(byte[] output) {
    ByteBuf messages = Unpooled.wrappedBuffer(output);
    while (messages.isReadable()) {
      if (messages.readByte() == 'D') {
        return true;
      }
      messages.skipBytes(messages.readInt() - Integer.BYTES);
    }
    return false;
  }

  /** Removes what depends on the replica: the body of ParseComplete, and the ids of tables. */
  private static byte[] normalize(ByteBuf messages) {
    ByteBuf normalized = Unpooled.buffer(messages.readableBytes());
    while (messages.isReadable()) {
      byte type = messages.readByte();
      ByteBuf body = messages.readSlice(messages.readInt() - Integer.BYTES);
      normalized.writeByte(type);
      if (type == 'T') {
        for (int count = body.readUnsignedShort(); count > 0; count--) {
          normalized.writeBytes(body, body.bytesBefore((byte) 0) + 1);
          normalized.writeBytes(body.skipBytes(TABLE_ID_BYTES), COLUMN_ATTRIBUTE_BYTES);
        }
      } else if (type != '1') {
        normalized.writeInt(body.readableBytes()).writeBytes(body);
      }
    }
    return ByteBufUtil.getBytes(normalized);
  }
}
