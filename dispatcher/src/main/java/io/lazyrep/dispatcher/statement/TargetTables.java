package io.lazyrep.dispatcher.statement;

import io.lazyrep.pgwire.WireFormat;
import io.lazyrep.sql.SqlLexer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds the tables whose rows a statement writes or locks, from its text and only for metrics. */
public final class TargetTables {
  private static final int MAX_TOKENS = 1000;

  private TargetTables() {}

  /** Returns the names as written: {@code name} or {@code schema.name}. */
  public static Set<String> find(String sql) {
    CommandCursor cursor = new CommandCursor(SqlLexer.tokenize(sql, MAX_TOKENS));
    Set<String> targets = new LinkedHashSet<>();
    Set<String> sources = new LinkedHashSet<>();
    while (!cursor.isAtEnd()) {
      if (acceptLockingClause(cursor)) {
        targets.addAll(sources);
      } else if ((!cursor.isAt("update", "set") && cursor.accept("update"))
          || cursor.accept("delete", "from")
          || cursor.accept("insert", "into")
          || cursor.accept("merge", "into")) {
        addName(cursor, targets);
      } else if (cursor.acceptAny("from", "join")) {
        addName(cursor, sources);
      } else {
        cursor.readToken();
      }
    }
    return targets;
  }

  private static boolean acceptLockingClause(CommandCursor cursor) {
    return cursor.accept("for", "update")
        || cursor.accept("for", "no", "key", "update")
        || cursor.accept("for", "share")
        || cursor.accept("for", "key", "share");
  }

  private static void addName(CommandCursor cursor, Set<String> names) {
    cursor.accept("only");
    List<String> parts = cursor.acceptQualifiedName();
    if (!parts.isEmpty()) {
      names.add(
          WireFormat.decodeUtf8(
              String.join(".", parts.subList(Math.max(0, parts.size() - 2), parts.size()))));
    }
  }
}
