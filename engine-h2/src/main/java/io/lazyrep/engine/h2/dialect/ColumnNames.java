package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives the names that PostgreSQL gives to select-list items that have no alias. */
final class ColumnNames {
  static final String UNNAMED = "?column?";

  private static final String[] SELECT_LIST_ENDS = {
    "from",
    "where",
    "group",
    "having",
    "window",
    "order",
    "limit",
    "offset",
    "fetch",
    "for",
    "union",
    "intersect",
    "except"
  };
  private static final Set<String> JOIN_KEYWORDS =
      Set.of("join", "inner", "left", "right", "full", "cross", "natural", "on", "using");

  private static final String[] SESSION_NAMES = {
    "current_user", "session_user", "user", "current_role", "current_catalog", "current_schema"
  };

  private ColumnNames() {}

  /** Whether the column with {@code index} is {@code current_user} or the like, of type name. */
  static boolean isSessionName(List<Token> query, int index, int columnCount) {
    List<List<Token>> items = findSelectItems(query);
    int itemIndex =
        items.stream().limit(index + 1L).anyMatch(ColumnNames::isAsterisk)
            ? items.size() - (columnCount - index)
            : index;
    if (itemIndex < 0
        || itemIndex >= items.size()
        || (itemIndex != index
            && items.stream().skip(itemIndex).anyMatch(ColumnNames::isAsterisk))) {
      return false;
    }
    DialectCursor cursor = new DialectCursor(items.get(itemIndex));
    cursor.accept("pg_catalog", ".");
    if (!cursor.accept("current_database", "(", ")") && !cursor.acceptAny(SESSION_NAMES)) {
      return false;
    }
    cursor.accept("(", ")");
    return cursor.isAtEnd()
        || cursor.isAt("as")
        || (cursor.readUntil().size() == 1 && hasAlias(items.get(itemIndex)));
  }

  static boolean isClauseKeyword(Token token) {
    return token.type() == Token.Type.WORD
        && (JOIN_KEYWORDS.contains(token.value())
            || Arrays.asList(SELECT_LIST_ENDS).contains(token.value()));
  }

  /** Corrects {@code h2Names}, which are right only for the columns of an asterisk. */
  static List<String> deriveNames(List<Token> query, List<String> h2Names) {
    int columnCount = h2Names.size();
    List<List<Token>> items = findSelectItems(query);
    List<String> names = new ArrayList<>(h2Names);
    if (items.isEmpty() && query.get(0).isWord("values")) {
      return listValuesNames(columnCount);
    }
    // An asterisk stands for an unknown number of columns, so items are matched from both ends.
    int count = Math.min(items.size(), columnCount);
    for (int i = 0; i < count && !isAsterisk(items.get(i)); i++) {
      names.set(i, deriveName(items.get(i)));
    }
    for (int i = 1; i <= count && !isAsterisk(items.get(items.size() - i)); i++) {
      names.set(columnCount - i, deriveName(items.get(items.size() - i)));
    }
    return names;
  }

  static List<String> listValuesNames(int columnCount) {
    return IntStream.rangeClosed(1, columnCount).mapToObj(number -> "column" + number).toList();
  }

  /** Returns {@code query} with an alias on each select-list item that ends in no name. */
  static List<Token> addAliases(List<Token> query) {
    IdentityHashMap<Token, String> aliases = new IdentityHashMap<>();
    for (List<Token> item : findSelectItems(query)) {
      if (!isAsterisk(item) && !endsWithName(item)) {
        aliases.put(item.get(item.size() - 1), deriveName(item));
      }
    }
    List<Token> result = new ArrayList<>();
    for (Token token : query) {
      result.add(token);
      String alias = aliases.get(token);
      if (alias != null) {
        result.add(new Token(Token.Type.WORD, "as", 0, 0));
        result.add(new Token(Token.Type.QUOTED_IDENTIFIER, alias, 0, 0));
      }
    }
    return result;
  }

  /** Whether H2 derives the item's name itself. */
  private static boolean endsWithName(List<Token> item) {
    return hasAlias(item)
        || item.get(0).isWord("generate_series")
        || (item.size() == 1 && ExpressionGrammar.isName(item.get(0)))
        || (item.size() == 3 && item.get(1).isSymbol("."));
  }

  private static boolean hasAlias(List<Token> item) {
    ExpressionGrammar grammar = new ExpressionGrammar(subquery -> {});
    return !isAsterisk(item)
        && new DialectCursor(item).capture(grammar::readValue).size() < item.size();
  }

  static List<List<Token>> findSelectItems(List<Token> query) {
    DialectCursor cursor = new DialectCursor(query);
    if (cursor.isAt("(")) {
      return findSelectItems(cursor.readGroup());
    }
    cursor.readUntil("select");
    cursor.accept("select");
    if (cursor.accept("distinct", "on")) {
      cursor.readGroup();
    } else if (!cursor.accept("distinct")) {
      cursor.accept("all");
    }
    return DialectCursor.splitAtCommas(cursor.capture(ColumnNames::skipSelectList));
  }

  private static void skipSelectList(DialectCursor cursor) {
    cursor.readUntil(SELECT_LIST_ENDS);
    while (!cursor.isAtEnd()
        && (cursor.peek(-1).isSymbol(".")
            || Stream.of("as", "distinct").anyMatch(cursor.peek(-1)::isWord))) {
      cursor.next();
      cursor.readUntil(SELECT_LIST_ENDS);
    }
  }

  static boolean isAsterisk(List<Token> item) {
    return item.isEmpty() || item.get(item.size() - 1).isSymbol("*");
  }

  /** A cast or a {@code CASE} keeps the name of its operand, unless that {@code isFallback}. */
  private record Name(String text, boolean isFallback) {
    static final Name NONE = new Name(UNNAMED, true);

    Name orFallback(String fallback) {
      return isFallback ? new Name(fallback, true) : this;
    }
  }

  static String deriveName(List<Token> item) {
    return hasAlias(item) ? item.get(item.size() - 1).value() : findName(item).text();
  }

  private static Name findName(List<Token> expression) {
    DialectCursor cursor = new DialectCursor(expression);
    Name name = readOperandName(cursor);
    while (cursor.accept("::")) {
      name =
          name.orFallback(
              cursor.acceptAny("interval", "regclass")
                  ? cursor.peek(-1).value()
                  : readTypeName(cursor));
    }
    return cursor.isAtEnd() ? name : Name.NONE;
  }

  /** Reads what follows {@code CASE}, and returns the name of its {@code ELSE} result. */
  private static Name readCaseName(DialectCursor cursor) {
    skipCaseBranches(cursor);
    Name name =
        cursor.accept("else") ? findName(cursor.capture(ColumnNames::skipCaseBranches)) : Name.NONE;
    cursor.expect("end");
    return name.orFallback("case");
  }

  private static void skipCaseBranches(DialectCursor cursor) {
    cursor.readUntil("case", "else", "end");
    while (cursor.accept("case")) {
      readCaseName(cursor);
      cursor.readUntil("case", "else", "end");
    }
  }

  private static Name readOperandName(DialectCursor cursor) {
    if (cursor.accept("case")) {
      return readCaseName(cursor);
    } else if (ExpressionGrammar.isAtSubquery(cursor)) {
      List<List<Token>> items = findSelectItems(cursor.readGroup());
      if (!items.isEmpty() && isAsterisk(items.get(0))) {
        throw Refusals.create("an asterisk in a scalar subquery", "Name the column.");
      }
      return new Name(items.isEmpty() ? "column1" : deriveName(items.get(0)), false);
    } else if (cursor.isAt("(")) {
      return findName(cursor.readGroup());
    } else if (cursor.accept("cast")) {
      DialectCursor content = new DialectCursor(cursor.readGroup());
      Name name = findName(content.readUntil("as"));
      content.next();
      return name.orFallback(readTypeName(content));
    }
    Token token = cursor.next();
    while (cursor.accept(".")) {
      token = cursor.next();
    }
    if (!token.isIdentifier()
        || Stream.of("null", "true", "false", "not").anyMatch(token::isWord)) {
      return Name.NONE;
    }
    cursor.accept("without", "time", "zone");
    if (cursor.accept("with", "time", "zone") || cursor.peek(0).type() == Token.Type.STRING) {
      boolean hasZone = cursor.peek(-1).isWord("zone") && cursor.peek(-3).isWord("with");
      cursor.next();
      return new Name(hasZone ? "timestamptz" : token.value(), true);
    }
    String trimName =
        cursor.isAt("(", "leading") ? "ltrim" : cursor.isAt("(", "trailing") ? "rtrim" : "btrim";
    while (cursor.isAt("(") || cursor.accept("filter") || cursor.accept("over")) {
      if (cursor.isAt("(")) {
        cursor.readGroup();
      } else {
        cursor.next();
      }
    }
    return new Name(token.isWord("trim") ? trimName : token.value(), false);
  }

  private static String readTypeName(DialectCursor cursor) {
    return TypeName.read(cursor).type().name().toLowerCase(Locale.ROOT);
  }
}
