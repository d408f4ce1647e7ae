package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.Token;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The forms of expression that the engine accepts: those that H2 and PostgreSQL parse alike, and
 * for which {@link OperatorRules} has a rule. Each method reads one production or throws a refusal.
 */
final class ExpressionGrammar {
  private static final int MAX_NESTING_DEPTH = 200;

  /** The translation of these functions has each argument twice, so nesting them doubles it. */
  private static final Set<String> EXPANDED_FUNCTIONS = Set.of("avg", "generate_series");

  private static final int MAX_EXPANSION_DEPTH = 4;

  /** PostgreSQL's reserved words and system columns, which are no names. */
  private static final Set<String> RESERVED_WORDS =
      toSet(
          """
          all analyse analyze and any array as asc asymmetric authorization binary both case cast
          check collate collation column concurrently constraint create cross ctid current_catalog
          current_date current_role current_schema current_time current_timestamp current_user
          default deferrable desc distinct do else end except false fetch for foreign freeze from
          full grant group having ilike in initially inner intersect into is isnull join lateral
          leading left like limit localtime localtimestamp natural not notnull null offset on only
          or order outer overlaps placing primary references returning right select session_user
          similar some symmetric table tableoid tablesample then to trailing true union unique user
          using variadic verbose when where window with xmax xmin""");

  private static final Set<String> VALUE_WORDS =
      toSet(
          """
          null true false current_timestamp current_date localtimestamp current_user session_user
          user current_role current_catalog current_schema""");
  private static final Set<String> LITERAL_TYPES = toSet("date time timestamp timestamptz uuid");
  private static final Set<String> NUMBER_TYPES =
      toSet(
          "int2 smallint int int4 integer int8 bigint numeric decimal real float4 float float8 double");

  /** Where the result of an expression may be used. */
  private enum Shape {
    VALUE,
    ROW,
    /** A condition for which H2 confuses false and NULL, so it may only select rows. */
    FILTER
  }

  private final Consumer<List<Token>> subqueryChecker;
  private int depth;
  private int expansionDepth;

  ExpressionGrammar(Consumer<List<Token>> subqueryChecker) {
    this.subqueryChecker = subqueryChecker;
  }

  private static Set<String> toSet(String words) {
    return Set.of(words.split("\\s+", -1));
  }

  static boolean isName(Token token) {
    return token.isIdentifier() && !isWordIn(token, RESERVED_WORDS);
  }

  private static boolean isWordIn(Token token, Set<String> words) {
    return token.type() == Token.Type.WORD && words.contains(token.value());
  }

  static String readName(DialectCursor cursor) {
    if (!isName(cursor.peek(0))) {
      throw cursor.createRefusal();
    }
    return cursor.next().value();
  }

  /** Whether the parenthesis at {@code cursor} encloses a query. */
  static boolean isAtSubquery(DialectCursor cursor) {
    int offset = 0;
    while (offset <= MAX_NESTING_DEPTH && cursor.peek(offset).isSymbol("(")) {
      offset++;
    }
    if (offset == 0
        || Stream.of("select", "with", "values", "table").noneMatch(cursor.peek(offset)::isWord)) {
      return false;
    }
    // Each inner parenthesis must close before a set operator, a clause or another parenthesis.
    for (int level = offset, openCount = offset; level > 1; offset++) {
      Token token = cursor.peek(offset);
      openCount += token.isSymbol("(") ? 1 : token.isSymbol(")") ? -1 : 0;
      if (openCount < level) {
        level--;
        Token next = cursor.peek(offset + 1);
        if (!next.isSymbol(")")
            && Stream.of("union", "intersect", "except", "order", "limit", "offset")
                .noneMatch(next::isWord)) {
          return false;
        }
      } else if (!cursor.hasToken(offset)) {
        return false;
      }
    }
    return true;
  }

  /** Runs {@code production} one level deeper. */
  void runNested(Runnable production) {
    if (++depth > MAX_NESTING_DEPTH) {
      throw new SqlErrorException(
          "54001", "the statement nests more than " + MAX_NESTING_DEPTH + " levels deep");
    }
    production.run();
    depth--;
  }

  /** Reads a parenthesized group, all of which {@code production} must consume. */
  void readGroup(DialectCursor cursor, Consumer<DialectCursor> production) {
    cursor.expect("(");
    runNested(() -> production.accept(cursor));
    cursor.expect(")");
  }

  /** Reads one or more comma-separated elements. */
  static void readList(DialectCursor cursor, Consumer<DialectCursor> element) {
    do {
      element.accept(cursor);
    } while (cursor.accept(","));
  }

  void readValue(DialectCursor cursor) {
    requireValue(readJunction(cursor));
  }

  /** Reads the condition of {@code WHERE}, {@code ON} or {@code HAVING}. */
  void readFilter(DialectCursor cursor) {
    requireCondition(readJunction(cursor));
  }

  /** Reads the direction that follows a sort key. */
  static void readDirection(DialectCursor cursor) {
    cursor.acceptAny("asc", "desc");
    if (cursor.accept("nulls") && !cursor.acceptAny("first", "last")) {
      throw cursor.createRefusal();
    }
  }

  void readWindow(DialectCursor cursor) {
    if (isName(cursor.peek(0))
        && Stream.of("partition", "rows", "range", "groups").noneMatch(cursor::isAt)) {
      cursor.next();
    }
    if (cursor.accept("partition", "by")) {
      readList(cursor, this::readValue);
    }
    readOrder(cursor);
    boolean allowsOffset = cursor.isAt("rows");
    if (cursor.acceptAny("rows", "range")) {
      if (cursor.accept("between")) {
        readFrameBound(cursor, allowsOffset);
        cursor.expect("and");
      }
      readFrameBound(cursor, allowsOffset);
    }
  }

  private static void readFrameBound(DialectCursor cursor, boolean allowsOffset) {
    if (cursor.accept("current", "row")) {
      return;
    } else if (allowsOffset && !cursor.isAt("unbounded")) {
      cursor.readInteger();
    } else {
      cursor.expect("unbounded");
    }
    if (!cursor.acceptAny("preceding", "following")) {
      throw cursor.createRefusal();
    }
  }

  /** In a window or an aggregate, H2 would take a constant for the position of an output column. */
  private void readOrder(DialectCursor cursor) {
    if (cursor.accept("order", "by")) {
      do {
        if (OutputNames.isConstant(cursor.capture(this::readValue))) {
          throw Refusals.create("ORDER BY a constant", "Remove the sort key.");
        }
        readDirection(cursor);
      } while (cursor.accept(","));
    }
  }

  private static void requireValue(Shape shape) {
    if (shape != Shape.VALUE) {
      throw Refusals.create(
          "this use of a row value",
          "Compare two rows, or use a row with IN, without NOT, in WHERE, ON or HAVING.");
    }
  }

  private static void requireCondition(Shape shape) {
    requireValue(shape == Shape.FILTER ? Shape.VALUE : shape);
  }

  private Shape readJunction(DialectCursor cursor) {
    Shape shape = readNegation(cursor);
    while (cursor.acceptAny("and", "or")) {
      requireCondition(shape);
      Shape next = readNegation(cursor);
      shape = next == Shape.VALUE ? shape : next;
      requireCondition(shape);
    }
    return shape;
  }

  private Shape readNegation(DialectCursor cursor) {
    if (cursor.accept("not")) {
      runNested(() -> requireValue(readNegation(cursor)));
      return Shape.VALUE;
    }
    Shape shape = readComparison(cursor);
    if (cursor.acceptAny("isnull", "notnull")) {
      requireValue(shape);
    } else if (cursor.accept("is")) {
      requireValue(shape);
      cursor.accept("not");
      if (!cursor.acceptAny("null", "true", "false", "unknown")) {
        cursor.expect("distinct", "from");
        readOperand(cursor);
      }
    }
    return shape;
  }

  /** H2 gives all predicates the same precedence, so a chain of them needs parentheses. */
  private Shape readComparison(DialectCursor cursor) {
    Shape left = readOperation(cursor);
    boolean isEquality = cursor.isAt("=");
    if (cursor.accept("<", ">")
        || cursor.accept("<", "=")
        || cursor.accept(">", "=")
        || cursor.accept("!", "=")
        || cursor.acceptAny("=", "<", ">")) {
      if (isEquality && cursor.isAt("all")) {
        throw Refusals.create("= ALL", "Use NOT EXISTS.");
      } else if (cursor.acceptAny("any", "some", "all")) {
        requireValue(left);
        readSubquery(cursor);
      } else if (left == Shape.ROW) {
        readRow(cursor);
      } else {
        requireValue(left);
        readOperand(cursor);
      }
      return Shape.VALUE;
    } else if (left == Shape.ROW && cursor.accept("in")) {
      readInList(cursor, this::readRow);
      return Shape.FILTER;
    }
    boolean isNegated =
        Stream.of("in", "between", "like", "ilike").anyMatch(word -> cursor.accept("not", word));
    if (!isNegated && !cursor.acceptAny("in", "between", "like", "ilike")) {
      return left;
    }
    requireValue(left);
    if (cursor.peek(-1).isWord("in")) {
      readInList(cursor, this::readValue);
    } else if (cursor.peek(-1).isWord("between")) {
      readOperand(cursor);
      cursor.expect("and");
      readOperand(cursor);
    } else {
      readOperand(cursor);
      if (cursor.accept("escape")) {
        readOperand(cursor);
      }
    }
    return Shape.VALUE;
  }

  private void readInList(DialectCursor cursor, Consumer<DialectCursor> element) {
    if (isAtSubquery(cursor)) {
      readSubquery(cursor);
    } else {
      readGroup(cursor, content -> readList(content, element));
    }
  }

  private void readRow(DialectCursor cursor) {
    if (readOperation(cursor) != Shape.ROW) {
      throw Refusals.create("comparing a row with anything but a row constructor");
    }
  }

  void readSubquery(DialectCursor cursor) {
    if (!isAtSubquery(cursor)) {
      throw cursor.createRefusal();
    }
    runNested(() -> subqueryChecker.accept(cursor.readGroup()));
  }

  private void readOperand(DialectCursor cursor) {
    requireValue(readOperation(cursor));
  }

  private Shape readOperation(DialectCursor cursor) {
    Shape shape = readFactor(cursor);
    while (cursor.acceptAny("+", "-", "*", "/", "%") || cursor.accept("|", "|")) {
      requireValue(shape);
      requireValue(readFactor(cursor));
    }
    return shape;
  }

  /** H2 ignores a plus sign, and takes a minus sign for a part of a number before it casts that. */
  private Shape readFactor(DialectCursor cursor) {
    boolean isSignedNumber =
        cursor.peek(1).type() == Token.Type.NUMBER && cursor.acceptAny("+", "-");
    if (cursor.accept("-")) {
      runNested(() -> requireValue(readFactor(cursor)));
      return Shape.VALUE;
    }
    Shape shape = readPrimary(cursor);
    while (cursor.accept("::")) {
      requireValue(shape);
      if (isSignedNumber && !isWordIn(cursor.peek(0), NUMBER_TYPES)) {
        throw Refusals.create("a sign before a cast to this type", "Add parentheses.");
      } else if (cursor.peek(-2).type() != Token.Type.STRING
          || !cursor.acceptAny("interval", "regclass")) {
        TypeName.read(cursor);
      }
    }
    return shape;
  }

  private Shape readPrimary(DialectCursor cursor) {
    Token token = cursor.peek(0);
    if (isAtSubquery(cursor)) {
      readSubquery(cursor);
    } else if (cursor.isAt("(") || cursor.isAt("row", "(")) {
      return readParentheses(cursor);
    } else if (!token.isIdentifier() && token.type() != Token.Type.SYMBOL) {
      cursor.next();
    } else if (cursor.accept("case")) {
      runNested(() -> readCase(cursor));
    } else if (cursor.accept("cast")) {
      readGroup(cursor, this::readCast);
    } else if (cursor.isAt("exists", "(")) {
      cursor.next();
      readSubquery(cursor);
    } else if (cursor.peek(1).isSymbol("(")
        || (cursor.peek(3).isSymbol("(") && cursor.accept("pg_catalog", "."))) {
      readCall(cursor);
    } else if (isWordIn(token, VALUE_WORDS)) {
      cursor.next();
    } else if (token.isWord("interval") && cursor.peek(1).type() == Token.Type.STRING) {
      cursor.next();
      cursor.next();
      if (cursor.peek(0).type() == Token.Type.WORD
          && IntervalLiteral.isQualifier(cursor.peek(0).value())) {
        cursor.next();
      }
    } else if (isWordIn(token, LITERAL_TYPES)
        && (cursor.peek(1).type() == Token.Type.STRING
            || cursor.peek(1).isWord("with")
            || cursor.peek(1).isWord("without"))) {
      PgType type = TypeName.read(cursor).type();
      if (cursor.next().type() != Token.Type.STRING) {
        throw Refusals.create("the type " + type.getSqlName() + " without a string literal");
      }
    } else {
      readName(cursor);
      while (cursor.accept(".")) {
        cursor.readIdentifier();
      }
    }
    return Shape.VALUE;
  }

  private Shape readParentheses(DialectCursor cursor) {
    boolean isRow = cursor.accept("row");
    Shape[] shape = new Shape[1];
    readGroup(
        cursor,
        content -> {
          shape[0] = readJunction(content);
          if (isRow || content.isAt(",")) {
            requireValue(shape[0]);
            content.expect(",");
            readList(content, this::readValue);
            shape[0] = Shape.ROW;
          }
        });
    return shape[0];
  }

  private void readCast(DialectCursor cursor) {
    readValue(cursor);
    cursor.expect("as");
    TypeName.read(cursor);
  }

  private void readCase(DialectCursor cursor) {
    if (!cursor.isAt("when")) {
      readValue(cursor);
    }
    do {
      cursor.expect("when");
      readValue(cursor);
      cursor.expect("then");
      readValue(cursor);
    } while (cursor.isAt("when"));
    if (cursor.accept("else")) {
      readValue(cursor);
    }
    cursor.expect("end");
  }

  void readCall(DialectCursor cursor) {
    String name = cursor.readIdentifier();
    if (!ExpressionTranslator.isKnownFunction(name)) {
      throw Refusals.create("the function " + name + "()");
    }
    int outerDepth = expansionDepth;
    if (EXPANDED_FUNCTIONS.contains(name) && ++expansionDepth > MAX_EXPANSION_DEPTH) {
      throw Refusals.create(
          "more than " + MAX_EXPANSION_DEPTH + " nested calls of avg() or generate_series()");
    }
    readGroup(cursor, name.equals("trim") ? this::readTrimArguments : this::readArguments);
    expansionDepth = outerDepth;
    if (cursor.accept("filter")) {
      readGroup(
          cursor,
          content -> {
            content.expect("where");
            readFilter(content);
          });
    }
    if (cursor.isAt("over", "(")) {
      cursor.next();
      readGroup(cursor, this::readWindow);
    } else if (cursor.accept("over")) {
      readName(cursor);
    }
  }

  private void readArguments(DialectCursor cursor) {
    if (!cursor.isAt(")") && !cursor.accept("*")) {
      boolean isDistinct =
          cursor.acceptAny("distinct", "all") && cursor.peek(-1).isWord("distinct");
      List<Token> arguments = cursor.capture(content -> readList(content, this::readValue));
      if (isDistinct && cursor.accept("order", "by")) {
        // The only valid sort key is the argument itself.
        if (!formatTokens(cursor.capture(this::readValue))
            .equals(formatTokens(DialectCursor.splitAtCommas(arguments).get(0)))) {
          throw Refusals.create("an aggregate with DISTINCT that sorts by another value");
        }
        readDirection(cursor);
        return;
      }
      readOrder(cursor);
    }
  }

  private static List<String> formatTokens(List<Token> tokens) {
    return tokens.stream().map(Token::value).toList();
  }

  private void readTrimArguments(DialectCursor cursor) {
    cursor.acceptAny("leading", "trailing", "both");
    if (!cursor.isAt("from")) {
      readValue(cursor);
    }
    if (cursor.accept("from")) {
      readValue(cursor);
    }
  }
}
