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

  private ColumnNames() {}

  static boolean isClauseKeyword(Token token) {
    return token.type() == Token.Type.WORD
        && (JOIN_KEYWORDS.contains(token.value())
            || Arrays.asList(SELECT_LIST_ENDS).contains(token.value()));
  }

  /** Corrects {@code h2Names}, which are right only for aliases and for columns. */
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
      names.set(i, correctName(items.get(i), h2Names.get(i)));
    }
    for (int i = 1; i <= count && !isAsterisk(items.get(items.size() - i)); i++) {
      names.set(
          columnCount - i, correctName(items.get(items.size() - i), h2Names.get(columnCount - i)));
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

  /** Whether the last token can be an alias or the name of a column. */
  private static boolean endsWithName(List<Token> item) {
    Token last = item.get(item.size() - 1);
    Token previous = item.get(Math.max(0, item.size() - 2));
    if (previous.isWord("as") || item.get(0).isWord("generate_series")) {
      return true;
    }
    return last.isIdentifier()
        && Stream.of("end", "null", "true", "false").noneMatch(last::isWord)
        && (previous.type() != Token.Type.SYMBOL
            || previous.isSymbol(")")
            || (previous.isSymbol(".") && item.size() <= 5 && item.get(1).isSymbol(".")));
  }

  static List<List<Token>> findSelectItems(List<Token> query) {
    TokenCursor cursor = new TokenCursor(query);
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
    return TokenCursor.splitAtCommas(cursor.readUntil(SELECT_LIST_ENDS));
  }

  static boolean isAsterisk(List<Token> item) {
    return item.isEmpty() || item.get(item.size() - 1).isSymbol("*");
  }

  private static String deriveName(List<Token> item) {
    TokenCursor cursor = new TokenCursor(item);
    if (item.size() > 2 && item.get(item.size() - 2).isWord("as")) {
      return item.get(item.size() - 1).value();
    } else if (cursor.isAt("case")) {
      return item.get(item.size() - 1).isWord("end") ? "case" : UNNAMED;
    }
    String name = readOperandName(cursor);
    String typeName = UNNAMED;
    while (cursor.accept("::")) {
      typeName = cursor.accept("interval") ? "interval" : readTypeName(cursor);
    }
    return !cursor.isAtEnd() ? UNNAMED : name.equals(UNNAMED) ? typeName : name;
  }

  private static String readOperandName(TokenCursor cursor) {
    if (cursor.isAt("(")) {
      List<Token> content = cursor.readGroup();
      List<List<Token>> items =
          new TokenCursor(content).isAt("select") ? findSelectItems(content) : List.of(content);
      return items.isEmpty() || items.get(0).isEmpty() ? UNNAMED : deriveName(items.get(0));
    } else if (cursor.isAt("cast", "(")) {
      cursor.next();
      TokenCursor content = new TokenCursor(cursor.readGroup());
      String name = deriveName(content.readUntil("as"));
      content.next();
      return name.equals(UNNAMED) ? readTypeName(content) : name;
    }
    Token token = cursor.next();
    while (cursor.accept(".")) {
      token = cursor.next();
    }
    if (!token.isIdentifier()
        || Stream.of("null", "true", "false", "not").anyMatch(token::isWord)) {
      return UNNAMED;
    } else if (cursor.peek(0).type() == Token.Type.STRING) {
      cursor.next();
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
    return token.isWord("trim") ? trimName : token.value();
  }

  private static String readTypeName(TokenCursor cursor) {
    return TypeName.read(cursor).type().name().toLowerCase(Locale.ROOT);
  }

  private static String correctName(List<Token> item, String h2Name) {
    Token last = item.get(item.size() - 1);
    return last.isIdentifier() && last.value().equals(h2Name) ? h2Name : deriveName(item);
  }

  /**
   * For a name that is both a column and an alias, PostgreSQL groups by the former and H2 by the
   * latter.
   */
  static void checkGroupingNames(List<Token> query) {
    TokenCursor cursor = new TokenCursor(query);
    for (cursor.readUntil("select"); !cursor.isAtEnd(); cursor.readUntil("select")) {
      cursor.next();
      List<List<Token>> items = TokenCursor.splitAtCommas(cursor.readUntil(SELECT_LIST_ENDS));
      cursor.readUntil("group", "select");
      if (cursor.accept("group", "by")) {
        for (List<Token> key : TokenCursor.splitAtCommas(cursor.readUntil(SELECT_LIST_ENDS))) {
          if (key.size() == 1
              && key.get(0).isIdentifier()
              && items.stream().anyMatch(item -> redefinesName(item, key.get(0).value()))) {
            throw Refusals.create(
                "GROUP BY a name that is both a column and an alias",
                "Choose another alias, or group by position.");
          }
        }
      }
    }
  }

  private static boolean redefinesName(List<Token> item, String name) {
    int aliasIndex = item.size() - 1;
    if (aliasIndex < 1 || !item.get(aliasIndex).value().equals(name)) {
      return false;
    }
    TokenCursor expression = new TokenCursor(item.subList(0, aliasIndex));
    boolean usesColumn = false;
    boolean isComputed = false;
    while (!expression.isAtEnd()) {
      Token token = expression.next();
      usesColumn |= token.isIdentifier() && token.value().equals(name) && !expression.isAt("(");
      isComputed |= !token.isIdentifier() && !token.isSymbol(".");
    }
    return usesColumn && isComputed;
  }
}
