package io.lazyrep.dispatcher.statement;

import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.StatementKind;
import io.lazyrep.sql.Token;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The code of one session that no replica has indexed for a {@link LockProbe}: its uncommitted or
 * temporary routines, views, triggers, rules and policies, and the dynamic SQL of its {@code DO}
 * blocks. Code that it misses leases no table at snapshot isolation, and its locks are only
 * certified.
 */
public final class PrivateCode {
  /** The oldest definitions are forgotten beyond this total length. */
  private static final int MAX_CHAR_COUNT = 1 << 16;

  private static final int MAX_HEADER_TOKENS = 12;

  /** Starts the key of a definition that a statement can run without naming it. */
  private static final String IMPLICIT_PREFIX = "\0";

  private final Map<String, String> codeByName = new LinkedHashMap<>(0);
  private int charCount;

  /** Records {@code statement} if it defines such code. Idempotent. */
  public void addDefinition(ParsedStatement statement) {
    String text = statement.statement().text();
    if (statement.kind() != StatementKind.DDL || text.length() > MAX_CHAR_COUNT) {
      return;
    }
    CommandCursor cursor = new CommandCursor(SqlLexer.tokenize(text, MAX_HEADER_TOKENS));
    if (!cursor.accept("create")) {
      return;
    }
    cursor.accept("or", "replace");
    cursor.acceptAny("temp", "temporary", "constraint");
    boolean isImplicit = cursor.acceptAny("trigger", "rule", "policy");
    List<String> name =
        isImplicit || cursor.acceptAny("function", "procedure", "view")
            ? cursor.acceptQualifiedName()
            : List.of();
    if (name.isEmpty()) {
      return;
    }
    String body = joinStrings(text);
    String code = text + ";" + body + ";" + findDynamicSql(body);
    String key = isImplicit ? IMPLICIT_PREFIX + text : name.get(name.size() - 1);
    String previous = codeByName.put(key, code);
    charCount += code.length() - (previous == null ? 0 : previous.length());
    Iterator<String> oldest = codeByName.values().iterator();
    while (charCount > MAX_CHAR_COUNT) {
      charCount -= oldest.next().length();
      oldest.remove();
    }
  }

  public void clear() {
    codeByName.clear();
    charCount = 0;
  }

  /** Returns the private code that {@code statement} can run, without its quotes. */
  public String findCode(ParsedStatement statement) {
    String text = statement.statement().text();
    String body = LockProbe.isBlock(statement) ? joinStrings(text) : "";
    StringBuilder code = new StringBuilder(findDynamicSql(body));
    if (codeByName.isEmpty()) {
      return code.toString();
    }
    codeByName.forEach(
        (key, definition) -> {
          if (key.startsWith(IMPLICIT_PREFIX)) {
            code.append(';').append(definition);
          }
        });
    Set<String> visitedNames = new HashSet<>();
    Deque<String> pendingTexts = new ArrayDeque<>(List.of(text, body, code.toString()));
    while (!pendingTexts.isEmpty()) {
      LockProbe.streamTokens(pendingTexts.remove())
          .filter(token -> token.isIdentifier() && codeByName.containsKey(token.value()))
          .map(Token::value)
          .filter(visitedNames::add)
          .map(codeByName::get)
          .forEach(
              definition -> {
                pendingTexts.add(definition);
                code.append(';').append(definition);
              });
    }
    return code.toString();
  }

  private static String findDynamicSql(String body) {
    return LockProbe.streamTokens(body).anyMatch(token -> token.isWord("execute"))
        ? joinStrings(body)
        : "";
  }

  private static String joinStrings(String text) {
    return LockProbe.streamTokens(text)
        .filter(token -> token.type() == Token.Type.STRING)
        .map(Token::value)
        .collect(Collectors.joining("\n"));
  }
}
