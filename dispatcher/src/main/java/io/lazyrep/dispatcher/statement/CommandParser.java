package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.sql.ConcurrentStatement;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the statements that are a {@link Command}. */
public final class CommandParser {
  public static final String DEFAULT_ISOLATION = "default_transaction_isolation";
  public static final String ACCESS_MODE = "transaction_read_only";
  private static final Pattern TRUE_VALUE = Pattern.compile("(?i)on|1|t(r(ue?)?)?|y(es?)?");
  private static final Pattern FALSE_VALUE = Pattern.compile("(?i)off?|0|f(a(l(se?)?)?)?|no?");
  private static final Set<String> ISOLATION_SETTINGS =
      Set.of("transaction_isolation", DEFAULT_ISOLATION);
  private static final Set<String> ACCEPTED_ISOLATION_LEVELS =
      Set.of("repeatable read", "read committed", "read uncommitted");

  private final CommandCursor cursor;

  private CommandParser(List<Token> tokens) {
    cursor = new CommandCursor(tokens);
  }

  /** Returns null for a statement of the engine. Throws for a malformed or unsupported command. */
  static @Nullable Command parse(StatementKind kind, List<Token> tokens) {
    if (kind == StatementKind.DDL) {
      ServerCommands.requireSupported(tokens);
    }
    CommandParser parser = new CommandParser(tokens);
    Command statusQuery = kind == StatementKind.QUERY ? StatusQueryParser.parseQuery(tokens) : null;
    if (statusQuery != null) {
      return statusQuery;
    }
    ConcurrentStatement indexChange =
        kind == StatementKind.DDL || kind == StatementKind.MAINTENANCE
            ? ConcurrentStatement.parse(tokens)
            : null;
    if (indexChange != null) {
      return new Command.ChangeIndex(indexChange.kind());
    }
    Command command = parser.parseCommand(kind);
    parser.cursor.require(command == null || parser.cursor.isAtEnd());
    return command;
  }

  /** Whether {@code key} selects an isolation level. Throws unless that level can be provided. */
  public static boolean checkIsolationSetting(String key, @Nullable String value) {
    if (!ISOLATION_SETTINGS.contains(key)) {
      return false;
    }
    if ("serializable".equalsIgnoreCase(value)) {
      throw createSerializableError();
    }
    if (value != null && !ACCEPTED_ISOLATION_LEVELS.contains(value.toLowerCase(Locale.ROOT))) {
      throw new SqlErrorException(
          "22023", "invalid value for parameter \"" + key + "\": " + Identifiers.quote(value));
    }
    return true;
  }

  /**
   * Whether {@code level} is READ COMMITTED, or READ UNCOMMITTED, which PostgreSQL treats alike.
   */
  public static boolean isReadCommitted(@Nullable String level) {
    return "read committed".equalsIgnoreCase(level) || "read uncommitted".equalsIgnoreCase(level);
  }

  private @Nullable Command parseCommand(StatementKind kind) {
    return switch (kind) {
      case EMPTY -> new Command.Empty();
      case BEGIN -> parseBegin();
      case COMMIT -> new Command.Commit(parseChain());
      case ROLLBACK -> new Command.Rollback(parseChain());
      case SAVEPOINT -> {
        cursor.readToken();
        yield new Command.Savepoint(cursor.readIdentifier());
      }
      case RELEASE -> {
        cursor.readToken();
        yield new Command.Release(parseName("savepoint"));
      }
      case ROLLBACK_TO -> {
        cursor.skipPast("to");
        yield new Command.RollbackTo(parseName("savepoint"));
      }
      case TWO_PHASE ->
          throw new SqlErrorException(
              SqlError.ofUnsupported(
                  "prepared transactions are not supported",
                  "Use COMMIT, and lazyrep.transaction_status to resolve an unknown outcome."));
      case SET -> cursor.accept("reset") ? parseReset() : parseSet();
      case SHOW -> parseShow();
      case DISCARD -> cursor.accept("discard", "all") ? new Command.DiscardAll() : null;
      case DEALLOCATE -> {
        cursor.readToken();
        yield new Command.Deallocate(
            cursor.accept("all") || cursor.accept("prepare", "all") ? null : parseName("prepare"));
      }
      case LISTEN -> {
        cursor.readToken();
        yield new Command.Listen(cursor.readIdentifier());
      }
      case UNLISTEN -> {
        cursor.readToken();
        yield new Command.Unlisten(cursor.accept("*") ? null : cursor.readIdentifier());
      }
      case QUERY -> cursor.accept("select") ? parseFunctionCall() : null;
      default -> null;
    };
  }

  /** Reads a name after an optional {@code keyword}, which can also be the name itself. */
  private String parseName(String keyword) {
    return cursor.accept(keyword) && cursor.isAtEnd() ? keyword : cursor.readIdentifier();
  }

  private Command parseBegin() {
    if (cursor.accept("begin")) {
      cursor.acceptAny("work", "transaction");
      return new Command.Begin("BEGIN", parseModes());
    }
    cursor.require(cursor.accept("start", "transaction"));
    return new Command.Begin("START TRANSACTION", parseModes());
  }

  private boolean parseChain() {
    cursor.readToken();
    cursor.acceptAny("work", "transaction");
    return !cursor.accept("and", "no", "chain") && cursor.accept("and", "chain");
  }

  private Command.Modes parseModes() {
    Boolean isReadOnly = null;
    Boolean isReadCommitted = null;
    while (!cursor.isAtEnd()) {
      if (cursor.accept("isolation", "level")) {
        if (cursor.accept("serializable")) {
          throw createSerializableError();
        }
        isReadCommitted = !cursor.accept("repeatable", "read");
        cursor.require(
            !isReadCommitted
                || (cursor.accept("read") && cursor.acceptAny("committed", "uncommitted")));
      } else if (cursor.accept("read")) {
        isReadOnly = cursor.accept("only");
        cursor.require(isReadOnly || cursor.accept("write"));
      } else {
        cursor.require(cursor.accept("deferrable") || cursor.accept("not", "deferrable"));
      }
      cursor.accept(",");
    }
    return new Command.Modes(isReadOnly, isReadCommitted);
  }

  private @Nullable Command parseSet() {
    cursor.readToken();
    if (cursor.accept("session", "characteristics", "as", "transaction")) {
      return new Command.SetModes(true, parseModes());
    }
    boolean isLocal = !cursor.accept("session") && cursor.accept("local");
    String key = parseSettingKey();
    if (key.equals("transaction")) {
      if (cursor.accept("snapshot")) {
        return parseSnapshotImport();
      }
      return new Command.SetModes(false, parseModes());
    }
    if (key.equals(ACCESS_MODE)) {
      return parseAccessMode();
    }
    TrackedSetting setting = TrackedSetting.find(key);
    if (setting == null && !ISOLATION_SETTINGS.contains(key)) {
      return null;
    }
    if (cursor.accept("from", "current")) {
      return null;
    }
    cursor.require(cursor.accept("to") || cursor.accept("="));
    String value = cursor.accept("default") ? null : parseValue();
    if (setting == null) {
      checkIsolationSetting(key, value);
      // The engine keeps the session's default, like any other setting.
      return key.equals(DEFAULT_ISOLATION)
          ? null
          : new Command.SetModes(
              false, new Command.Modes(null, value == null || isReadCommitted(value)));
    }
    return new Command.SetValue(setting, value, isLocal, "SET");
  }

  private Command parseSnapshotImport() {
    cursor.require(cursor.peek(0).type() == Token.Type.STRING);
    String[] parts = cursor.readToken().value().split("@", 2);
    return new Command.ImportSnapshot(parts[0], parts.length < 2 ? "" : parts[1]);
  }

  /** Returns null unless a Boolean value is assigned, so that the engine reports the error. */
  private @Nullable Command parseAccessMode() {
    String value = cursor.accept("to") || cursor.accept("=") ? cursor.readToken().value() : "";
    boolean isReadOnly = TRUE_VALUE.matcher(value).matches();
    return cursor.isAtEnd() && (isReadOnly || FALSE_VALUE.matcher(value).matches())
        ? new Command.SetModes(false, new Command.Modes(isReadOnly, null))
        : null;
  }

  private String parseValue() {
    StringBuilder value = new StringBuilder();
    do {
      value.append(cursor.readToken().value());
    } while (!cursor.isAtEnd());
    return value.toString();
  }

  private @Nullable Command parseReset() {
    if (cursor.accept("all")) {
      return new Command.ResetAll();
    }
    TrackedSetting setting = TrackedSetting.find(parseSettingKey());
    return setting == null ? null : new Command.SetValue(setting, null, false, "RESET");
  }

  private @Nullable Command parseShow() {
    cursor.readToken();
    String key = parseSettingKey();
    if (key.equals("wal_level")) {
      return new Command.ShowWalLevel(key);
    } else if (key.equals(TrackedSetting.LAST_REPLICA)) {
      return new Command.Show(key);
    }
    TrackedSetting setting = TrackedSetting.find(key);
    return setting == null || setting.isKnownToEngine() ? null : new Command.Show(key);
  }

  private String parseSettingKey() {
    return String.join(".", cursor.acceptQualifiedName()).toLowerCase(Locale.ROOT);
  }

  private @Nullable Command parseFunctionCall() {
    if (cursor.accept("*") && !cursor.accept("from")) {
      return null;
    }
    List<String> name = cursor.acceptQualifiedName();
    boolean isId = name.equals(List.of("lazyrep", "transaction_id"));
    if (!isId && !name.equals(List.of("lazyrep", "transaction_status"))) {
      return null;
    }
    requireSimpleCall(cursor.accept("("));
    String id = isId ? null : parseArgument();
    requireSimpleCall(cursor.accept(")"));
    skipTextCast();
    String column = cursor.accept("as") ? cursor.readIdentifier() : name.get(1);
    requireSimpleCall(cursor.isAtEnd());
    return isId
        ? new Command.GetTransactionId(column)
        : new Command.GetTransactionStatus(column, id);
  }

  /** Returns the literal, or null for {@code $1}. Drivers that inline values add parentheses. */
  private @Nullable String parseArgument() {
    boolean isParenthesized = cursor.accept("(");
    String literal = cursor.acceptValue(Token.Type.STRING);
    requireSimpleCall(literal != null || "$1".equals(cursor.acceptValue(Token.Type.PARAMETER)));
    skipTextCast();
    requireSimpleCall(!isParenthesized || cursor.accept(")"));
    skipTextCast();
    return literal;
  }

  private void skipTextCast() {
    requireSimpleCall(!cursor.accept("::") || cursor.acceptAny("text", "varchar"));
  }

  private static void requireSimpleCall(boolean condition) {
    if (!condition) {
      throw new SqlErrorException(
          SqlError.ofUnsupported(
              "lazyrep.transaction_id and lazyrep.transaction_status cannot be part of a larger query",
              "Use SELECT lazyrep.transaction_id(), or SELECT lazyrep.transaction_status(id) with a string literal or $1."));
    }
  }

  private static SqlErrorException createSerializableError() {
    return new SqlErrorException(
        SqlError.ofUnsupported(
            "isolation level SERIALIZABLE is not supported",
            "Use REPEATABLE READ, and SELECT ... FOR UPDATE on the rows that a decision depends on."));
  }
}
