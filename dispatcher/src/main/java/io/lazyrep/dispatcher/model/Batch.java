package io.lazyrep.dispatcher.model;

import io.lazyrep.core.Hashing;
import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.dispatcher.statement.StatementCache;
import io.lazyrep.dispatcher.statement.TableLockRequest;
import io.lazyrep.sql.RelativeTime;
import io.lazyrep.sql.StatementKind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations that one Run sends to a replica. */
public final class Batch {
  private static final int MAX_OPERATIONS = 4096;
  private static final long MAX_BYTES = 1 << 20;

  /** Parse, Bind, Describe and Execute of one large statement stay together. */
  private static final int MIN_OPERATIONS = 4;

  private final List<Operation> operations = new ArrayList<>(4);
  private final List<ParsedStatement> statements = new ArrayList<>(1);
  private TableLockRequest tableLocks = TableLockRequest.NONE;
  private long byteCount;
  private int executionCount;
  private byte @Nullable [] arguments;
  private boolean needsSnapshot;
  private boolean isUpdate;
  private boolean locksRows;
  private boolean resumesPortal;
  private @Nullable String boundPortal;

  /** Adds an operation. {@code statement} is the one that it starts to execute, if any. */
  public void add(Operation operation, @Nullable ParsedStatement statement) {
    operations.add(operation);
    byteCount += estimateBytes(operation);
    if (operation instanceof Operation.Bind bind) {
      executionCount++;
      arguments = bind.arguments();
      boundPortal = bind.portal();
    } else if (operation instanceof Operation.Execute execute) {
      resumesPortal |= !execute.portal().equals(boundPortal);
    } else if (operation instanceof Operation.Query) {
      executionCount++;
    }
    needsSnapshot |=
        !(operation instanceof Operation.Parse
            || operation instanceof Operation.DescribeStatement
            || operation instanceof Operation.Echo
            || operation instanceof Operation.ReportParameters);
    if (statement != null
        && (statements.isEmpty() || !statements.get(statements.size() - 1).equals(statement))) {
      statements.add(statement);
      tableLocks = tableLocks.merge(statement.tableLocks());
      isUpdate |= statement.isUpdate();
      locksRows |= statement.locksRows();
    }
  }

  /** Appends what a replay of {@code other} needs. */
  void addAll(Batch other) {
    operations.addAll(other.operations);
    statements.addAll(other.statements);
    byteCount += other.byteCount;
  }

  public boolean isEmpty() {
    return operations.isEmpty();
  }

  public boolean isFull() {
    return operations.size() >= MAX_OPERATIONS
        || (byteCount >= MAX_BYTES && operations.size() >= MIN_OPERATIONS);
  }

  /** False if it only needs the schema. */
  public boolean needsSnapshot() {
    return needsSnapshot;
  }

  /** Whether it starts a statement whose result can depend on rows. */
  public boolean takesSnapshot() {
    for (ParsedStatement statement : statements) {
      if (statement.takesSnapshot()) {
        return true;
      }
    }
    return false;
  }

  public boolean hasSeveralExecutions() {
    return executionCount > 1;
  }

  public int getStatementCount() {
    return statements.size();
  }

  public long getByteCount() {
    return byteCount;
  }

  public List<Operation> getOperations() {
    return operations;
  }

  /** The statements that it executes, without consecutive repetitions. */
  public List<ParsedStatement> getStatements() {
    return statements;
  }

  /** Whether it has the server parse a statement that {@link #getStatements} does not list. */
  public boolean parsesUnlistedStatement() {
    for (Operation operation : operations) {
      Statement parsed = findParsedStatement(operation);
      if (parsed != null
          && statements.stream()
              .noneMatch(listed -> listed.statement().text().equals(parsed.text()))) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Statement findParsedStatement(Operation operation) {
    if (operation instanceof Operation.Parse parse) {
      return parse.statement();
    }
    return operation instanceof Operation.DescribeStatement describe ? describe.statement() : null;
  }

  /** Returns its statement if it has one Bind or Query, and executes nothing else. */
  public @Nullable ParsedStatement findOnlyExecution() {
    return executionCount == 1 && statements.size() == 1 ? statements.get(0) : null;
  }

  /** Whether no function can run before its last statement, because all earlier ones are SET. */
  public boolean onlySetsBeforeLastExecution() {
    return executionCount == statements.size()
        && statements.stream()
            .limit(Math.max(0, executionCount - 1))
            .allMatch(statement -> statement.kind() == StatementKind.SET);
  }

  /** The arguments of its last Bind. */
  public byte @Nullable [] getArguments() {
    return arguments;
  }

  /** Whether a literal or an argument may stand for the transaction's time. */
  public boolean hasRelativeTime() {
    for (ParsedStatement statement : statements) {
      if (statement.hasRelativeTime()) {
        return true;
      }
    }
    for (Operation operation : operations) {
      if (operation instanceof Operation.Bind bind
          && RelativeTime.occursIn(new String(bind.arguments(), StandardCharsets.ISO_8859_1))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first statement that has a shape. */
  public @Nullable ParsedStatement findFirstAnalyzed() {
    for (ParsedStatement statement : statements) {
      if (statement.shape() != null) {
        return statement;
      }
    }
    return null;
  }

  /** Hashes the text and the parameter values of {@link #findFirstAnalyzed}, which must exist. */
  public long hashFirstStatement() {
    Statement first = Objects.requireNonNull(findFirstAnalyzed()).statement();
    long hash = first.text().hashCode();
    for (Operation operation : operations) {
      if (operation instanceof Operation.Bind bind && bind.statement().equals(first)) {
        return Hashing.hash(hash, bind.arguments());
      }
    }
    return Hashing.hash(0, first.text());
  }

  /** Whether it locks tables, and only with {@code LOCK TABLE}. */
  public boolean onlyLocksExplicitly() {
    return !tableLocks.tables().isEmpty()
        && statements.stream()
            .allMatch(
                statement ->
                    statement.kind() == StatementKind.LOCK
                        || statement.tableLocks().tables().isEmpty());
  }

  public int hashShapes() {
    return statements.stream().map(ParsedStatement::shape).toList().hashCode();
  }

  /** Returns {@code tables}, which it locks, and their {@link ReadLocks} if it can take those. */
  public List<String> addReadLocks(List<String> tables) {
    return statements.stream().anyMatch(TableLockRequest::isAccessExclusiveLock)
        ? tables.stream().flatMap(table -> Stream.of(table, ReadLocks.getName(table))).toList()
        : tables;
  }

  public TableLockRequest getTableLocks() {
    return tableLocks;
  }

  /** Whether a statement writes by its keyword. Others may write too. */
  public boolean isUpdate() {
    return isUpdate;
  }

  /** Whether a statement has a locking clause. */
  public boolean locksRows() {
    return locksRows;
  }

  /** Whether it may execute a statement that {@link #getStatements} does not list. */
  public boolean resumesPortal() {
    return resumesPortal;
  }

  public boolean closesPortal() {
    return operations.stream().anyMatch(Operation.ClosePortal.class::isInstance);
  }

  /** Whether that operation creates or releases a savepoint, which always ends a batch. */
  public boolean isSavepointCommand(int operationIndex) {
    if (operationIndex != operations.size() - 1 || statements.isEmpty()) {
      return false;
    }
    StatementKind kind = statements.get(statements.size() - 1).kind();
    return kind == StatementKind.SAVEPOINT || kind == StatementKind.RELEASE;
  }

  /** Whether it only continues a {@code COPY FROM STDIN}. */
  public boolean continuesCopy() {
    return !operations.isEmpty()
        && (operations.get(0) instanceof Operation.CopyData
            || operations.get(0) instanceof Operation.CopyDone
            || operations.get(0) instanceof Operation.CopyFail);
  }

  private static long estimateBytes(Operation operation) {
    if (operation instanceof Operation.Bind bind) {
      return (long) StatementCache.estimateBytes(bind.statement()) / 2 + bind.arguments().length;
    } else if (operation instanceof Operation.Query query) {
      return query.statement().text().length();
    } else if (operation instanceof Operation.Parse parse) {
      return StatementCache.estimateBytes(parse.statement()) / 2;
    } else if (operation instanceof Operation.DescribeStatement describe) {
      return StatementCache.estimateBytes(describe.statement()) / 2;
    } else if (operation instanceof Operation.CopyData copy) {
      return copy.data().length;
    }
    return operation instanceof Operation.Echo echo ? echo.messages().length : 0;
  }
}
