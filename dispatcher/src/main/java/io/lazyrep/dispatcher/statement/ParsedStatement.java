package io.lazyrep.dispatcher.statement;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.sql.SimpleSelect;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.StatementSyntax;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the text of a statement tells the dispatcher.
 *
 * @param command null if only the engine interprets the statement
 * @param shape the key of its analysis, or null if it is not analyzed
 * @param touchesNoTable whether it neither reads a table nor changes how later names resolve
 * @param readsClientData whether it is {@code COPY ... FROM STDIN}
 * @param takesSnapshot false if its result depends on no row, as that of {@code SET}, {@code LOCK}
 *     or a mere call of an advisory lock function
 * @param usesObjectIds whether it may read or pass object ids or row addresses, which differ
 *     between replicas
 * @param hasRelativeTime whether a literal may stand for the current date or time
 */
public record ParsedStatement(
    Statement statement,
    StatementKind kind,
    @Nullable Command command,
    @Nullable String shape,
    boolean touchesNoTable,
    boolean readsClientData,
    boolean takesSnapshot,
    boolean usesObjectIds,
    TableLockRequest tableLocks,
    BlockRule blockRule,
    ScopeFilter scopeFilter,
    @Nullable SimpleSelect simpleSelect,
    boolean hasRelativeTime,
    RowAddressUse rowAddressUse,
    RowLocking rowLocking) {

  /** A longer statement is not analyzed, and so waits for all tables. */
  private static final int MAX_TOKENS = 10_000;

  private static final int MAX_ANALYZED_BYTES = 256 << 10;

  /** PostgreSQL's lowest object id that is not built in. */
  private static final int FIRST_USER_OBJECT_ID = 16_384;

  private static final Set<String> PHYSICAL_COLUMNS = Set.of("oid", "tableoid", "ctid", "xmin");

  private static final Pattern LOCK_FUNCTION =
      Pattern.compile("pg_(try_)?advisory_(xact_|un)?lock(_shared|_all)?");

  private static final Set<String> KEY_FUNCTIONS = Set.of("hashtext", "hashtextextended", "cast");

  /** A replay would change their values. */
  private static final Set<String> TRANSACTION_TIME_WORDS =
      Set.of("current_date", "current_time", "current_timestamp", "localtime", "localtimestamp");

  /** The first words after {@code SET} of the settings that change what a name means. */
  private static final Set<String> RESOLUTION_WORDS =
      Set.of(
          "search_path",
          "schema",
          "role",
          "authorization",
          "session_authorization",
          "all",
          "row_security",
          "constraints",
          "names",
          "client_encoding");

  /** Parses a text with at most one statement. Throws for a malformed or unsupported command. */
  public static ParsedStatement parse(Statement statement) {
    StatementSyntax syntax = StatementSyntax.parse(statement.text(), MAX_TOKENS);
    List<Token> tokens = syntax.tokens();
    StatementKind kind = syntax.kind();
    Command command = CommandParser.parse(kind, tokens);
    boolean isAnalyzed =
        command == null
            && syntax.isQueryOrDml()
            && !syntax.isTruncated()
            && statement.text().length() <= MAX_ANALYZED_BYTES;
    return new ParsedStatement(
        statement,
        kind,
        command,
        isAnalyzed ? syntax.createShape().text() : null,
        touchesNoTable(kind, tokens),
        kind == StatementKind.COPY_IN && namesStandardInput(tokens),
        takesSnapshot(syntax),
        usesObjectIds(statement, tokens),
        TableLockRequest.parse(kind, tokens),
        BlockRule.find(kind, tokens),
        isAnalyzed ? ScopeFilter.parse(statement, tokens) : ScopeFilter.NONE,
        isAnalyzed ? SimpleSelect.parse(statement.text(), tokens) : null,
        syntax.hasRelativeTime(),
        RowAddressUse.find(statement, syntax),
        RowLocking.find(syntax));
  }

  /** Throws 42P02 for a parameter symbol, which a Query message cannot bind. */
  public void checkNoParameter() {
    if (statement.text().indexOf('$') >= 0
        && (kind == StatementKind.QUERY || kind == StatementKind.DML)) {
      for (Token token : SqlLexer.tokenize(statement.text(), MAX_TOKENS)) {
        if (token.type() == Token.Type.PARAMETER) {
          throw new SqlErrorException("42P02", "there is no parameter " + token.value());
        }
      }
    }
  }

  public boolean locksRows() {
    return rowLocking != RowLocking.NONE;
  }

  public boolean isUpdate() {
    return kind == StatementKind.DML || kind == StatementKind.COPY_IN;
  }

  private static boolean touchesNoTable(StatementKind kind, List<Token> tokens) {
    return switch (kind) {
      case SHOW, SAVEPOINT, RELEASE, ROLLBACK_TO, NOTIFY, DEALLOCATE, CLOSE -> true;
      case SET ->
          tokens.stream()
              .limit(4)
              .noneMatch(
                  token -> RESOLUTION_WORDS.contains(token.value().toLowerCase(Locale.ROOT)));
      default -> false;
    };
  }

  private static boolean takesSnapshot(StatementSyntax syntax) {
    return switch (syntax.kind()) {
      case SET, SHOW, SAVEPOINT, RELEASE, ROLLBACK_TO, LOCK, NOTIFY -> false;
      default -> !onlyCallsLockFunctions(syntax);
    };
  }

  private static boolean onlyCallsLockFunctions(StatementSyntax syntax) {
    List<Token> tokens = syntax.tokens();
    if (syntax.isTruncated()
        || !syntax.mayHaveIdentifier(name -> name.startsWith("pg_"))
        || !tokens.get(0).isWord("select")) {
      return false;
    }
    int lockCallCount = 0;
    for (int index = 1; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      boolean isCall =
          token.isIdentifier() && index + 1 < tokens.size() && tokens.get(index + 1).isSymbol("(");
      if (isCall && LOCK_FUNCTION.matcher(token.value()).matches()) {
        lockCallCount++;
      } else if ((isCall && !KEY_FUNCTIONS.contains(token.value()))
          || TRANSACTION_TIME_WORDS.stream().anyMatch(token::isWord)
          || token.isWord("from")
          || token.isWord("table")
          || token.isWord("into")) {
        return false;
      }
    }
    return lockCallCount > 0 && !syntax.hasRelativeTime();
  }

  private static boolean usesObjectIds(Statement statement, List<Token> tokens) {
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      Token next = tokens.get(Math.min(index + 1, tokens.size() - 1));
      boolean namesCatalog =
          token.isIdentifier()
              && token.value().startsWith("pg_")
              && !next.isSymbol("(")
              && !next.isSymbol(".");
      if (namesCatalog || (token.isIdentifier() && PHYSICAL_COLUMNS.contains(token.value()))) {
        return true;
      }
    }
    return hasUserDefinedParameter(statement);
  }

  /** Whether the client has declared a parameter with the object id of a user-defined type. */
  public boolean hasUserDefinedParameter() {
    return hasUserDefinedParameter(statement);
  }

  private static boolean hasUserDefinedParameter(Statement statement) {
    for (int typeId : statement.parameterTypes()) {
      if (Integer.compareUnsigned(typeId, FIRST_USER_OBJECT_ID) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** PostgreSQL reads from the client for {@code FROM STDOUT} too. */
  private static boolean namesStandardInput(List<Token> tokens) {
    CommandCursor cursor = new CommandCursor(tokens);
    while (cursor.skipPast("from")) {
      if (cursor.acceptAny("stdin", "stdout")) {
        return true;
      }
    }
    return false;
  }
}
