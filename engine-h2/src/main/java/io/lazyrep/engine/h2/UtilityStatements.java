package io.lazyrep.engine.h2;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.writeset.ReadLocks;
import io.lazyrep.engine.h2.dialect.DialectCursor;
import io.lazyrep.engine.h2.dialect.NameScope;
import io.lazyrep.engine.h2.dialect.ObjectName;
import io.lazyrep.engine.h2.dialect.Plan;
import io.lazyrep.engine.h2.storage.SqlFunctions;
import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.storage.TableLock;
import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import org.h2.value.Value;
import org.h2.value.ValueVarchar;
import org.jspecify.annotations.Nullable;

/** Plans the statements that the engine runs without H2's executor. */
final class UtilityStatements {
  private UtilityStatements() {}

  /** A statement that acts on the transaction that runs on the calling thread. */
  record UtilityPlan(
      Plan.Signature signature,
      @Nullable String writeCommand,
      Function<TransactionState, Plan.Result> action)
      implements Plan {
    @Override
    public Signature getSignature() {
      return signature;
    }

    @Override
    public @Nullable String getWriteCommand() {
      return writeCommand;
    }

    @Override
    public Result execute(Workspace workspace, List<Value> parameters) {
      return action.apply((TransactionState) workspace.getFunctionContext());
    }
  }

  static Plan planStatement(StatementKind kind, List<Token> tokens, NameScope scope) {
    DialectCursor cursor = new DialectCursor(tokens);
    String command = cursor.peek(0).value().toUpperCase(Locale.ROOT);
    cursor.accept(cursor.peek(0).value());
    return switch (kind) {
      case SET -> planSet(cursor, command);
      case SHOW -> planShow(cursor);
      case SAVEPOINT -> {
        String name = readLastName(cursor);
        yield createPlan(command, transaction -> transaction.createSavepoint(name));
      }
      case RELEASE, ROLLBACK_TO -> {
        if (kind == StatementKind.ROLLBACK_TO) {
          cursor.readUntil("to");
          cursor.next();
        }
        if (cursor.peek(1).isIdentifier()) {
          cursor.expect("savepoint");
        }
        String name = readLastName(cursor);
        yield kind == StatementKind.RELEASE
            ? createPlan(command, transaction -> transaction.releaseSavepoint(name))
            : createPlan("ROLLBACK", transaction -> transaction.rollbackToSavepoint(name));
      }
      case DDL ->
          new UtilityPlan(
              Plan.Signature.NONE,
              command,
              transaction -> Plan.Result.ofTag(transaction.runDdl(scope, tokens)));
      case DEALLOCATE -> planDeallocate(tokens.get(tokens.size() - 1));
      case TRUNCATE -> planTruncate(cursor, scope);
      case LOCK -> planLock(cursor, scope);
      case NOTIFY -> {
        String channel = cursor.readIdentifier();
        String payload = cursor.accept(",") ? cursor.next().value() : "";
        cursor.expectEnd();
        yield createPlan(command, transaction -> transaction.addNotification(channel, payload));
      }
      // There is nothing to reclaim, and plans use no statistics.
      case MAINTENANCE ->
          createPlan(command.equals("ANALYSE") ? "ANALYZE" : command, transaction -> {});
      case OTHER ->
          throw new SqlErrorException(
              "42601", "syntax error at or near \"" + tokens.get(0).value() + "\"");
      default -> throw Refusals.create(command);
    };
  }

  private static Plan createPlan(String tag, Consumer<TransactionState> action) {
    return createPlan(tag, null, action);
  }

  private static Plan createPlan(
      String tag, @Nullable String writeCommand, Consumer<TransactionState> action) {
    return new UtilityPlan(
        Plan.Signature.NONE,
        writeCommand,
        transaction -> {
          action.accept(transaction);
          return Plan.Result.ofTag(tag);
        });
  }

  private static String readLastName(DialectCursor cursor) {
    String name = cursor.readIdentifier();
    cursor.expectEnd();
    return name;
  }

  private static Plan planSet(DialectCursor cursor, String command) {
    boolean isReset = command.equals("RESET");
    if (isReset && cursor.accept("all")) {
      return createPlan(command, TransactionState::resetSettings);
    }
    boolean isLocal = cursor.accept("local");
    cursor.accept("session");
    String name = readParameterName(cursor);
    if (!cursor.accept("to")) {
      cursor.accept("=");
    }
    String value =
        isReset || cursor.accept("default") || (name.equals("timezone") && cursor.accept("local"))
            ? null
            : readParameterValue(cursor, name);
    cursor.expectEnd();
    return createPlan(command, transaction -> transaction.changeSetting(name, value, isLocal));
  }

  private static String readParameterName(DialectCursor cursor) {
    if (cursor.accept("time", "zone")) {
      return "timezone";
    } else if (cursor.accept("transaction", "isolation", "level")) {
      return "transaction_isolation";
    } else if (cursor.accept("names")) {
      return "client_encoding";
    }
    StringBuilder name = new StringBuilder(cursor.readIdentifier());
    while (cursor.accept(".")) {
      name.append('.').append(cursor.readIdentifier());
    }
    return name.toString().toLowerCase(Locale.ROOT);
  }

  private static String readParameterValue(DialectCursor cursor, String name) {
    List<String> items = new ArrayList<>();
    do {
      String item = (cursor.accept("-") ? "-" : "") + cursor.next().value();
      items.add(name.equals("search_path") ? DialectCursor.quoteIfNeeded(item) : item);
    } while (cursor.accept(","));
    return String.join(", ", items);
  }

  private static Plan planShow(DialectCursor cursor) {
    String name = readParameterName(cursor);
    cursor.expectEnd();
    Parameters.Definition definition = Parameters.findDefinition(name);
    Plan.ResultColumn column =
        new Plan.ResultColumn(definition == null ? name : definition.name(), PgType.TEXT, -1);
    return new UtilityPlan(
        new Plan.Signature(List.of(), List.of(column)),
        null,
        transaction ->
            new Plan.Result(
                "SHOW",
                List.<Value[]>of(new Value[] {ValueVarchar.get(SqlFunctions.getSetting(name))})));
  }

  /** The dispatcher removes a driver's statements, and SQL {@code PREPARE} is refused. */
  private static Plan planDeallocate(Token name) {
    return createPlan(
        "DEALLOCATE ALL",
        transaction -> {
          if (!name.isWord("all")) {
            throw new SqlErrorException(
                "26000", "prepared statement \"" + name.value() + "\" does not exist");
          }
        });
  }

  private static Plan planTruncate(DialectCursor cursor, NameScope scope) {
    List<StoredTable> tables = readTables(cursor, scope);
    cursor.accept("continue", "identity");
    boolean cascades = cursor.accept("cascade");
    cursor.accept("restrict");
    cursor.expectEnd();
    return createPlan(
        "TRUNCATE TABLE",
        "TRUNCATE TABLE",
        transaction -> transaction.getWorkspace().truncateTables(tables, cascades));
  }

  /** The modes that exclude any writer, {@code SHARE} too, also exclude each other. */
  private static Plan planLock(DialectCursor cursor, NameScope scope) {
    List<StoredTable> tables = readTables(cursor, scope);
    boolean isReadLock = cursor.isAt("in", "access", "share");
    boolean excludesReaders = !cursor.isAt("in") || cursor.isAt("in", "access", "exclusive");
    boolean isExclusive = !isReadLock && !cursor.isAt("in", "row");
    if (cursor.accept("in")) {
      cursor.readUntil("mode");
      cursor.expect("mode");
    }
    boolean waits = !cursor.accept("nowait");
    cursor.expectEnd();
    List<TableLock> locks = new ArrayList<>();
    for (StoredTable table : tables) {
      if (!isReadLock) {
        locks.add(new TableLock(table.getQualifiedName(), isExclusive));
      }
      if (isReadLock || excludesReaders) {
        locks.add(new TableLock(ReadLocks.getName(table.getQualifiedName()), isExclusive));
      }
    }
    return createPlan(
        "LOCK TABLE",
        isExclusive ? "LOCK TABLE" : null,
        transaction -> transaction.lockTables(locks, waits));
  }

  private static List<StoredTable> readTables(DialectCursor cursor, NameScope scope) {
    cursor.accept("table");
    List<StoredTable> tables = new ArrayList<>();
    do {
      cursor.accept("only");
      tables.add(scope.getTable(ObjectName.read(cursor)));
    } while (cursor.accept(","));
    return tables;
  }
}
