package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.storage.Catalog;
import io.lazyrep.engine.h2.storage.SqlFunctions;
import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.engine.h2.types.TextInput;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.h2.util.HasSQL;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the tokens that {@link StatementGrammar} has accepted as H2's SQL. Client text reaches
 * H2 only through this class or as a quoted name.
 */
public final class ExpressionTranslator {
  public static final String SERVER_VERSION = "15.0";

  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
  private static final Pattern OPERATOR = Pattern.compile("(?:[*/<>=]|<=|>=|<>)?[+-]*|!=|%|\\|\\|");
  private static final Set<String> PREDICATE_OPERATORS =
      Set.of("= < > is isnull notnull in between like ilike not and or".split(" ", -1));
  private static final Set<String> PUNCTUATION = Set.of("(", ")", ",", ".");

  /**
   * The functions besides {@link SqlFunctions}. This class rewrites them, or H2's match
   * PostgreSQL's within what {@link OperatorRules} allows.
   */
  private static final Set<String> PORTABLE_FUNCTIONS =
      Set.of(
          """
          count sum avg min max bool_and bool_or every string_agg row_number rank dense_rank
          percent_rank cume_dist lag lead first_value last_value nth_value coalesce nullif greatest
          least abs mod floor ceil ceiling round replace concat concat_ws trim char_length
          character_length substr random gen_random_uuid generate_series setval
          transaction_timestamp version current_database current_schema"""
              .split("\\s+", -1));

  private static final Set<String> VOLATILE_FUNCTIONS =
      Set.of(
          "random",
          "gen_random_uuid",
          "clock_timestamp",
          "nextval",
          "set_config",
          "pg_notify",
          "pg_sleep");

  /** Words of a text expression whose value never changes, so that a plan may store it. */
  private static final Set<String> CONSTANT_TEXT_WORDS =
      Set.of(
          """
          null case when then else end from both leading trailing pg_catalog cast as text varchar char
          character varying int integer char_length character_length coalesce concat concat_ws greatest
          least left length lower md5 nullif repeat replace right strpos substr substring trim upper"""
              .split("\\s+", -1));

  private static final Set<String> CONDITION_OPERAND_WORDS = Set.of("true", "false", "null");

  private static final Set<String> CLOCK_WORDS =
      Set.of("current_timestamp", "current_date", "localtimestamp", "transaction_timestamp");
  static final Set<String> STATEFUL_FUNCTIONS = Set.of("nextval", "set_config", "pg_notify");
  private final NameScope scope;
  private final List<Integer> declaredParameterTypes;
  private Workspace.RowLockMode rowLockMode = Workspace.RowLockMode.NONE;
  private final Set<String> calledFunctions = new HashSet<>();
  private final Map<String, Function<String, String>> columnsByRowName = new HashMap<>();
  private int parameterCount;
  private int depth;
  private int subqueryDepth;
  private boolean isInsertSource;
  private boolean isStored;
  private boolean mayNeedOuterColumns;

  ExpressionTranslator(NameScope scope, List<Integer> declaredParameterTypes) {
    this.scope = scope;
    this.declaredParameterTypes = declaredParameterTypes;
    parameterCount = declaredParameterTypes.size();
  }

  /** Returns a translator for a view or a table definition, which other sessions will evaluate. */
  static ExpressionTranslator createForDefinition(NameScope scope) {
    ExpressionTranslator translator = new ExpressionTranslator(scope, List.of());
    translator.isStored = true;
    return translator;
  }

  Workspace.RowLockMode getRowLockMode() {
    return rowLockMode;
  }

  int getParameterCount() {
    return parameterCount;
  }

  /** Whether a table in {@code FROM} is where PostgreSQL, but not H2, resolves outer columns. */
  boolean mayNeedOuterColumns() {
    return mayNeedOuterColumns;
  }

  boolean hasCalled(String function) {
    return calledFunctions.contains(function);
  }

  boolean hasSideEffects() {
    return rowLockMode != Workspace.RowLockMode.NONE
        || STATEFUL_FUNCTIONS.stream().anyMatch(this::hasCalled);
  }

  /** Returns null if the client left the type of the parameter with {@code index} unspecified. */
  @Nullable PgType findDeclaredType(int index) {
    int unknownOid = 705;
    int oid = index < declaredParameterTypes.size() ? declaredParameterTypes.get(index) : 0;
    return oid == 0 || oid == unknownOid ? null : PgType.ofOid(oid);
  }

  /** Whether the value of {@code expression} can depend on more than its columns. */
  static boolean isMutable(List<Token> expression) {
    for (DialectCursor cursor = new DialectCursor(expression); !cursor.isAtEnd(); cursor.next()) {
      String word = cursor.peek(0).isIdentifier() ? cursor.peek(0).value() : "";
      if (CLOCK_WORDS.contains(word)
          || (cursor.peek(1).isSymbol("(")
              && (VOLATILE_FUNCTIONS.contains(word) || SqlFunctions.isVolatile(word)))) {
        return true;
      }
    }
    return false;
  }

  static boolean isKnownFunction(String name) {
    return PORTABLE_FUNCTIONS.contains(name) || SqlFunctions.isDefined(name);
  }

  static void checkNotSystemName(String name) {
    if (Catalog.isSystemName(name)) {
      throw Refusals.create("system catalogs and system functions (\"" + name + "\")");
    }
  }

  /** Makes {@code rowName.column} translate to what {@code columns} returns for the column. */
  void defineRow(String rowName, Function<String, String> columns) {
    columnsByRowName.put(rowName, columns);
  }

  /** Translates a query that H2 may evaluate more than once in a statement. */
  String translateSubquery(List<Token> tokens) {
    subqueryDepth++;
    String sql = translate(tokens);
    subqueryDepth--;
    return sql;
  }

  String translate(List<Token> tokens) {
    if (++depth == 1) {
      WithQueries.checkClauses(scope, tokens);
    }
    DialectCursor cursor = new DialectCursor(tokens);
    StringBuilder sql = new StringBuilder();
    while (!cursor.isAtEnd()) {
      if (cursor.isAt("values", "(") && !(isInsertSource && depth == 1)) {
        sql.append(translateValues(cursor));
        continue;
      }
      sql.append(translateElement(cursor)).append(' ');
    }
    depth--;
    return sql.toString();
  }

  /** Translates what follows the table's name in an {@code INSERT}. */
  String translateInsertSource(List<Token> tokens) {
    isInsertSource = true;
    String sql = translate(tokens);
    isInsertSource = false;
    return sql;
  }

  /**
   * H2 evaluates a {@code VALUES} list while it parses, unless one of its items is a call, and
   * discards its text unless it has an offset.
   */
  private String translateValues(DialectCursor cursor) {
    cursor.expect("values");
    DialectCursor row = new DialectCursor(cursor.readGroup());
    StringBuilder sql =
        new StringBuilder(
            "VALUES (COALESCE(%s) %s) "
                .formatted(translate(row.readUntil(",")), translate(row.readUntil())));
    while (cursor.accept(",")) {
      sql.append(", (").append(translate(cursor.readGroup())).append(") ");
    }
    return sql + (cursor.isAtEnd() ? "OFFSET 0 ROWS " : "");
  }

  /** Gives the columns of a derived table or a {@code WITH} query PostgreSQL's names. */
  private String translateTableQuery(List<Token> tokens) {
    mayNeedOuterColumns |= subqueryDepth > 0;
    DialectCursor cursor = new DialectCursor(tokens);
    if (!cursor.accept("values")) {
      return translateSubquery(ColumnNames.addAliases(tokens));
    }
    List<String> names =
        ColumnNames.listValuesNames(DialectCursor.splitAtCommas(cursor.readGroup()).size());
    return "SELECT * FROM ("
        + translateSubquery(tokens)
        + ") v"
        + TableElements.formatColumns(names);
  }

  private String translateElement(DialectCursor cursor) {
    if (cursor.isAt("(")) {
      boolean isSubquery =
          cursor.isAt("(", "select") || cursor.isAt("(", "with") || cursor.isAt("(", "values");
      boolean isTable =
          Stream.of("from", "join", "as").anyMatch(cursor.peek(-1)::isWord)
              && !cursor.peek(-2).isWord("distinct");
      boolean followsComma = cursor.peek(-1).isSymbol(",");
      List<Token> content = cursor.readGroup();
      if (isSubquery
          && (isTable
              || (followsComma
                  && (content.get(0).isWord("select") || cursor.peek(0).isIdentifier())))) {
        return "(" + translateTableQuery(content) + ")";
      }
      return "(" + (isSubquery ? translateSubquery(content) : translate(content)) + ")";
    }
    Token previous = cursor.peek(-1);
    if (cursor.peek(3).isSymbol("(")) {
      cursor.accept("pg_catalog", ".");
    }
    if (cursor.peek(0).type() == Token.Type.WORD && !previous.isSymbol(".")) {
      String keywordForm = translateKeyword(cursor);
      if (keywordForm != null) {
        return keywordForm;
      }
    }
    Token token = cursor.next();
    return switch (token.type()) {
      case WORD, QUOTED_IDENTIFIER -> translateName(token, previous, cursor);
      case STRING -> translateString(token.value(), cursor);
      case NUMBER ->
          token.value().chars().allMatch(Character::isDigit)
              ? token.value()
              : formatLiteral(
                  token.value(), new TypeName(PgType.NUMERIC, PgType.NUMERIC.getH2Name()));
      case PARAMETER -> translateParameter(token);
      case SYMBOL -> translateSymbol(token, cursor);
      case BIT_STRING, UNTERMINATED -> throw Refusals.create("bit strings");
    };
  }

  /** The strongest clause of a statement applies to all of its locks. H2 knows only one. */
  private String addLockingClause(Workspace.RowLockMode mode) {
    rowLockMode = rowLockMode.getStronger(mode);
    return "FOR UPDATE";
  }

  /** Returns null, and reads nothing, unless a keyword with a special form comes next. */
  private @Nullable String translateKeyword(DialectCursor cursor) {
    String word = cursor.peek(0).value();
    String now = SqlFunctions.getH2Name("now") + "()";
    if (!cursor.peek(-1).isWord("as") && (cursor.accept("isnull") || cursor.accept("notnull"))) {
      return word.equals("isnull") ? "IS NULL" : "IS NOT NULL";
    } else if (!cursor.peek(-1).isWord("as") && cursor.accept("case")) {
      return translateCase(cursor);
    } else if (cursor.accept("for", "update")) {
      return addLockingClause(Workspace.RowLockMode.UPDATE);
    } else if (cursor.accept("for", "no", "key", "update")) {
      return addLockingClause(Workspace.RowLockMode.NO_KEY_UPDATE);
    } else if (cursor.accept("for", "share")) {
      return addLockingClause(Workspace.RowLockMode.SHARE);
    } else if (cursor.accept("for", "key", "share")) {
      return addLockingClause(Workspace.RowLockMode.KEY_SHARE);
    } else if (cursor.accept("current_timestamp")
        || cursor.accept("transaction_timestamp", "(", ")")) {
      return now;
    } else if (cursor.accept("current_date") || cursor.accept("localtimestamp")) {
      return "CAST(" + now + (word.equals("current_date") ? " AS DATE)" : " AS TIMESTAMP(6))");
    } else if (cursor.accept("current_user")
        || cursor.accept("session_user")
        || cursor.accept("user")
        || cursor.accept("current_role")) {
      return SqlText.quoteLiteral(scope.user());
    } else if (cursor.accept("current_database", "(", ")") || cursor.accept("current_catalog")) {
      return SqlText.quoteLiteral(scope.database());
    } else if (cursor.accept("current_schema")) {
      if (isStored) {
        throw Refusals.create("current_schema in a view or a table definition");
      }
      cursor.accept("(", ")");
      return scope.searchPath().isEmpty()
          ? "NULL"
          : SqlText.quoteLiteral(scope.searchPath().get(0));
    } else if (cursor.accept("version", "(", ")")) {
      return "'PostgreSQL " + SERVER_VERSION + " (lazyrep, embedded engine)'";
    } else if (cursor.isAt("cast", "(")) {
      cursor.next();
      return translateCast(new DialectCursor(cursor.readGroup()));
    } else if (cursor.peek(1).type() == Token.Type.STRING) {
      if (cursor.accept("interval")) {
        String text = cursor.next().value();
        boolean hasUnit =
            cursor.peek(0).type() == Token.Type.WORD
                && IntervalLiteral.isQualifier(cursor.peek(0).value());
        if (hasUnit && !text.matches("[+-]?\\d+")) {
          throw Refusals.create("a unit after an interval that is not a whole number");
        }
        return IntervalLiteral.translate(
            hasUnit ? text + " " + cursor.next().value() : text, scope.zone(), isStored);
      } else if (Set.of("date", "time", "timestamp", "timestamptz", "uuid").contains(word)) {
        TypeName type = TypeName.read(cursor);
        return formatLiteral(cursor.next().value(), type);
      }
    } else if ((word.equals("timestamp") || word.equals("time"))
        && Stream.of("with", "without").anyMatch(cursor.peek(1)::isWord)) {
      TypeName type = TypeName.read(cursor);
      return formatLiteral(cursor.next().value(), type);
    }
    return null;
  }

  /**
   * H2 prints a predicate after the {@code WHEN} of a simple {@code CASE} without its left operand.
   * It parses and compares that text, so such a predicate is enclosed in a call.
   */
  private String translateCase(DialectCursor cursor) {
    boolean isSimple = !cursor.isAt("when");
    StringBuilder sql = new StringBuilder("CASE ");
    while (true) {
      boolean isWhenValue = isSimple && cursor.peek(-1).isWord("when");
      List<Token> part = cursor.capture(ExpressionTranslator::skipCasePart);
      sql.append(
          isWhenValue && part.stream().anyMatch(ExpressionTranslator::isPredicateOperator)
              ? "COALESCE(" + translate(part) + ", NULL) "
              : translate(part));
      if (cursor.accept("end")) {
        return sql + "END";
      }
      sql.append(cursor.next().value()).append(' ');
    }
  }

  /** Advances {@code cursor} to the next keyword of the enclosing {@code CASE}. */
  private static void skipCasePart(DialectCursor cursor) {
    int caseDepth = 0;
    while (caseDepth > 0 || Stream.of("when", "then", "else", "end").noneMatch(cursor::isAt)) {
      caseDepth += cursor.isAt("case") ? 1 : cursor.isAt("end") ? -1 : 0;
      if (cursor.isAt("(")) {
        cursor.readGroup();
      } else {
        // A keyword after a dot is a column name.
        cursor.accept(".");
        cursor.next();
      }
    }
  }

  private static boolean isPredicateOperator(Token token) {
    return (token.type() == Token.Type.WORD || token.type() == Token.Type.SYMBOL)
        && PREDICATE_OPERATORS.contains(token.value());
  }

  private String translateCast(DialectCursor content) {
    List<Token> operand = content.readUntil("as");
    content.expect("as");
    TypeName type = TypeName.read(content);
    content.expectEnd();
    return operand.size() == 1 && operand.get(0).type() == Token.Type.STRING
        ? formatLiteral(operand.get(0).value(), type)
        : "CAST(" + translate(operand) + " AS " + type.h2Name() + ")";
  }

  private String translateName(Token token, Token previous, DialectCursor cursor) {
    String name = token.value();
    Function<String, String> rowColumns = columnsByRowName.get(name);
    if (rowColumns != null && cursor.accept(".")) {
      return rowColumns.apply(cursor.readIdentifier());
    }
    if (cursor.isAt("(") && !previous.isSymbol(".")) {
      String call = translateCall(name, cursor);
      if (call != null) {
        return call;
      }
    }
    checkNotSystemName(name);
    // H2 folds the case of every letter, and PostgreSQL only that of ASCII letters.
    return token.type() == Token.Type.WORD && name.chars().allMatch(character -> character < 128)
        ? name
        : SqlText.quoteIdentifier(name);
  }

  /** Returns null if the name needs no translation. */
  private @Nullable String translateCall(String name, DialectCursor cursor) {
    calledFunctions.add(name);
    if (subqueryDepth > 0 && VOLATILE_FUNCTIONS.contains(name)) {
      throw Refusals.create(
          name + "() in a subquery or a WITH query, which H2 would evaluate repeatedly");
    }
    String canonicalName =
        switch (name) {
          case "char_length", "character_length" -> "length";
          case "substr" -> "substring";
          default -> name;
        };
    if (name.equals("avg")) {
      String argument = translate(cursor.readGroup());
      String call = "(" + argument + ")" + translateAggregateClauses(cursor);
      return "(sum%s / CAST(count%s AS %s))".formatted(call, call, PgType.NUMERIC.getH2Name());
    } else if (name.equals("string_agg")) {
      DialectCursor arguments = new DialectCursor(cursor.readGroup());
      String value = translate(arguments.readUntil(","));
      arguments.expect(",");
      String separator = translateSeparator(arguments.readUntil("order"));
      return "string_agg(%s, %s %s)".formatted(value, separator, translate(arguments.readUntil()));
    } else if (name.equals("generate_series")) {
      // As the only item of a SELECT without FROM, it is the same as a scan of the series.
      boolean isSelectItem = cursor.peek(-2).isWord("select");
      String series = translateSeries(cursor);
      if (isSelectItem && !cursor.isAtEnd()) {
        throw Refusals.create("generate_series() in a select list", "Move it to FROM.");
      }
      return isSelectItem ? "* FROM " + series : series;
    } else if (name.equals("pg_sleep") && cursor.peek(-2).isWord("from")) {
      return "(SELECT "
          + SqlFunctions.getH2Name(name)
          + "("
          + translate(cursor.readGroup())
          + ") AS pg_sleep)";
    } else if (name.equals("gen_random_uuid")) {
      return "random_uuid";
    } else if (name.equals("setval")) {
      throw Refusals.create("setval()", "Use ALTER SEQUENCE name RESTART WITH value.");
    } else if (name.equals("nextval") && cursor.peek(1).type() == Token.Type.STRING) {
      DialectCursor argument = new DialectCursor(cursor.readGroup());
      String sequence = scope.getSequence(ObjectName.parse(argument.next().value())).name();
      argument.accept("::", "regclass");
      argument.expectEnd();
      return formatNextValue(sequence);
    } else if (SqlFunctions.isDefined(canonicalName)) {
      return SqlFunctions.getH2Name(canonicalName);
    }
    return null;
  }

  /** H2 evaluates a separator while it parses, unless that is a parameter without a cast. */
  private String translateSeparator(List<Token> tokens) {
    String sql = translate(tokens);
    List<Token> operands =
        tokens.stream()
            .filter(token -> Stream.of("(", ")", "::").noneMatch(token::isSymbol))
            .filter(token -> Stream.of("cast", "as", "text", "varchar").noneMatch(token::isWord))
            .toList();
    if (operands.size() == 1 && operands.get(0).type() == Token.Type.PARAMETER) {
      int number = Integer.parseInt(operands.get(0).value().substring(1));
      PgType type = findDeclaredType(number - 1);
      if (type == null || type == PgType.TEXT || type == PgType.VARCHAR) {
        return "?" + number;
      }
    }
    if (!isConstantText(tokens)) {
      throw Refusals.create("a separator of string_agg() that is no literal or text parameter");
    }
    return sql;
  }

  /**
   * Whether H2 computes PostgreSQL's value without {@link OperatorRules}. It prints fractions and
   * Booleans differently, so only a {@code WHEN} without calls and casts may have a predicate.
   */
  private static boolean isConstantText(List<Token> tokens) {
    boolean isCondition = false;
    for (Token token : tokens) {
      isCondition &= !token.isWord("then");
      String value = token.value();
      boolean isPredicate = isPredicateOperator(token) || value.equals("!");
      boolean isAllowed =
          switch (token.type()) {
            case STRING -> true;
            case NUMBER -> value.matches("\\d{1,9}");
            case SYMBOL -> isCondition ? isPredicate || PUNCTUATION.contains(value) : !isPredicate;
            case WORD ->
                isCondition
                    ? isPredicate || CONDITION_OPERAND_WORDS.contains(value)
                    : CONSTANT_TEXT_WORDS.contains(value);
            default -> false;
          };
      if (!isAllowed) {
        return false;
      }
      isCondition |= token.isWord("when");
    }
    return true;
  }

  private String translateAggregateClauses(DialectCursor cursor) {
    String filter = cursor.accept("filter") ? " FILTER " + translateElement(cursor) : "";
    return filter + (cursor.accept("over") ? " OVER " + translateElement(cursor) : "");
  }

  static String formatNextValue(String sequenceName) {
    return SqlFunctions.getH2Name("nextval") + "(" + SqlText.quoteLiteral(sequenceName) + ")";
  }

  /** As in PostgreSQL, the table's alias also names its column. */
  private String translateSeries(DialectCursor cursor) {
    List<String> bounds = new ArrayList<>();
    for (List<Token> argument : DialectCursor.splitAtCommas(cursor.readGroup())) {
      String bound = translate(argument);
      if (argument.stream().anyMatch(token -> token.type() == Token.Type.STRING)) {
        throw Refusals.create("generate_series() of anything but integers");
      }
      bounds.add(bound);
    }
    mayNeedOuterColumns |= Pattern.compile("[a-z]").matcher(String.join("", bounds)).find();
    String arguments = String.join(", ", bounds);
    String type =
        Pattern.compile("BIGINT|\\d{10}").matcher(arguments).find() ? "BIGINT" : "INTEGER";
    String alias = "generate_series";
    if (cursor.accept("as")
        || (cursor.peek(0).isIdentifier() && !ColumnNames.isClauseKeyword(cursor.peek(0)))) {
      alias = cursor.readIdentifier();
    }
    String column = cursor.isAt("(") ? cursor.readIdentifierList().get(0) : alias;
    return "(SELECT CAST(x AS %s) FROM system_range(%s) r(x) WHERE %s) %s(%s)"
        .formatted(
            type,
            bounds.stream().map("COALESCE(%s, 1)"::formatted).collect(Collectors.joining(", ")),
            // The type rule of the remainder passes only the integers that fit the type.
            bounds.stream()
                .map(bound -> "(" + bound + ") % CAST(1 AS " + type + ") IS NOT NULL")
                .collect(Collectors.joining(" AND ")),
            SqlText.quoteIdentifier(alias),
            SqlText.quoteIdentifier(column));
  }

  private String translateString(String text, DialectCursor cursor) {
    if (cursor.accept("::", "interval")) {
      return IntervalLiteral.translate(text, scope.zone(), isStored);
    }
    return cursor.accept("::")
        ? formatLiteral(text, TypeName.read(cursor))
        : SqlText.quoteLiteral(text);
  }

  String formatLiteral(String text, TypeName type) {
    Value value = TextInput.parseValue(text, type.type(), () -> LiteralZone.resolve(scope.zone()));
    String literal = value.getSQL(HasSQL.DEFAULT_SQL_FLAGS);
    return "CAST(" + literal + " AS " + type.h2Name() + ")";
  }

  private String translateParameter(Token token) {
    int number = token.value().length() > 6 ? 0 : Integer.parseInt(token.value().substring(1));
    if (number < 1 || number > 0xffff) {
      throw new SqlErrorException("42P02", "there is no parameter " + token.value());
    }
    parameterCount = Math.max(parameterCount, number);
    PgType type = findDeclaredType(number - 1);
    return type == null ? "?" + number : "CAST(?" + number + " AS " + type.getH2Name() + ")";
  }

  private static String translateSymbol(Token token, DialectCursor cursor) {
    if (token.isSymbol("::")) {
      return "::" + TypeName.read(cursor).h2Name();
    } else if (PUNCTUATION.contains(token.value())) {
      return token.value();
    }
    StringBuilder operator = new StringBuilder(token.value());
    while (cursor.peek(0).type() == Token.Type.SYMBOL
        && cursor.peek(0).start() == cursor.peek(-1).end()
        && OPERATOR_CHARACTERS.contains(cursor.peek(0).value())) {
      operator.append(cursor.next().value());
    }
    if (!OPERATOR.matcher(operator).matches()) {
      throw Refusals.create("the operator " + operator);
    }
    return operator.toString();
  }
}
