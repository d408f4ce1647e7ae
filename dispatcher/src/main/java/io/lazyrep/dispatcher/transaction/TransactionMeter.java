package io.lazyrep.dispatcher.transaction;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.dispatcher.barrier.VersionVector;
import io.lazyrep.dispatcher.model.Batch;
import io.lazyrep.dispatcher.statement.TargetTables;
import io.lazyrep.pgwire.ErrorFields;
import io.lazyrep.pgwire.WireFormat;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Measures how long the client of one transaction waits, and finds the table of a conflict. */
public final class TransactionMeter {
  private static final int MAX_STATEMENTS = 64;
  private static final int MAX_STATEMENT_CHARS = 16 << 10;
  private static final Pattern ROW_CONFLICT =
      Pattern.compile("concurrent (update|delete|commit)|deadlock");

  /** The message of a replica that has found the conflict by its keys. */
  private static final Pattern NAMED_TABLE =
      Pattern.compile("could not serialize access due to concurrent update of table (.{1,127})");

  /** The first line of an error's context names the innermost statement of a routine. */
  private static final Pattern ROUTINE_STATEMENT =
      Pattern.compile("(?s)SQL statement \"(.*?)\"(\n|$)");

  private final List<String> statements = new ArrayList<>(4);
  private @Nullable String failedStatement;
  private @Nullable String reportedTable;
  private boolean isCachedRead;
  private long waitStartNanos;
  private long waitNanos;

  /** The client waits for {@code batch} from now until {@link #endWait}. */
  public void beginWait(Batch batch, long nowNanos) {
    waitStartNanos = nowNanos;
    reportedTable = null;
    failedStatement = null;
    for (int index = 0; index < batch.getStatementCount(); index++) {
      String text = batch.getStatements().get(index).statement().text();
      if (statements.size() < MAX_STATEMENTS && text.length() <= MAX_STATEMENT_CHARS) {
        statements.add(text);
      }
    }
  }

  public void endWait(long nowNanos) {
    waitNanos += nowNanos - waitStartNanos;
  }

  public void markCachedRead() {
    isCachedRead = true;
  }

  /** Whether the result cache has answered the transaction, so that no replica has started it. */
  public boolean isCachedRead() {
    return isCachedRead;
  }

  /** The sum of the waits, which omits the time in which the transaction was idle. */
  public long getWaitNanos() {
    return waitNanos;
  }

  /** The certifiers have named the table of the conflict that is counted next. */
  public void setReportedTable(String table) {
    reportedTable = table;
  }

  /** The engine has reported the conflict that is counted next for the operation at this index. */
  public void setFailedOperation(Batch batch, int operationIndex) {
    List<Operation> operations = batch.getOperations();
    for (int index = 0; index <= operationIndex && operationIndex < operations.size(); index++) {
      if (operations.get(index) instanceof Operation.Bind bind) {
        failedStatement = bind.statement().text();
      } else if (operations.get(index) instanceof Operation.Query query) {
        failedStatement = query.statement().text();
      }
    }
  }

  /**
   * Returns the table of a conflict, or the candidates joined by {@code " or "}. It is empty if the
   * cause is no row, such as a failed replica, or if no statement names a table.
   */
  public String takeConflictTable(byte[] errorResponse, VersionVector versions) {
    String table = reportedTable == null ? inferTable(errorResponse, versions) : reportedTable;
    reportedTable = null;
    failedStatement = null;
    return table;
  }

  private String inferTable(byte[] errorResponse, VersionVector versions) {
    ErrorFields error =
        ErrorFields.read(Unpooled.wrappedBuffer(errorResponse).skipBytes(WireFormat.HEADER_BYTES));
    Matcher named = NAMED_TABLE.matcher(WireFormat.decodeUtf8(error.getMessage()));
    if (named.matches()) {
      return named.group(1);
    } else if (!ROW_CONFLICT.matcher(error.getMessage()).find()) {
      return "";
    }
    Matcher routine = ROUTINE_STATEMENT.matcher(error.fields().getOrDefault('W', ""));
    List<String> suspects =
        routine.find()
            ? List.of(routine.group(1))
            : failedStatement == null ? statements : List.of(failedStatement);
    Set<String> tables = new TreeSet<>();
    for (String sql : suspects) {
      TargetTables.find(sql).forEach(name -> tables.add(versions.qualifyName(name)));
    }
    return String.join(" or ", tables);
  }
}
