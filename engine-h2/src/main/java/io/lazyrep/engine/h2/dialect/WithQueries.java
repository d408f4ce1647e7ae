package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.Token;
import java.util.List;

/** H2 prefers a table to a {@code WITH} query, and does not end a recursion on duplicates. */
final class WithQueries {
  private WithQueries() {}

  /** Refuses either case in the {@code WITH} clauses among {@code tokens}, at any depth. */
  static void checkClauses(NameScope scope, List<Token> tokens) {
    for (int index = 0; index + 1 < tokens.size(); index++) {
      if (tokens.get(index).isWord("with") && tokens.get(index + 1).isIdentifier()) {
        checkClause(scope, new DialectCursor(tokens.subList(index + 1, tokens.size())));
      }
    }
  }

  private static void checkClause(NameScope scope, DialectCursor cursor) {
    boolean isRecursive = cursor.accept("recursive");
    do {
      String name = cursor.next().value();
      if (cursor.isAt("(")) {
        cursor.readGroup();
      }
      if (!cursor.isAt("as", "(")) {
        return;
      }
      cursor.next();
      // H2 parses the text of a view in the schema public.
      if (scope.findRelation(new ObjectName(null, name)) != null
          || scope.findRelation(new ObjectName("public", name)) != null) {
        throw Refusals.create(
            "a WITH query and a table or a view with the same name, \"" + name + "\"",
            "Rename one of them.");
      }
      DialectCursor query = new DialectCursor(cursor.readGroup());
      query.readUntil("union");
      if (isRecursive && query.accept("union") && !query.isAt("all")) {
        throw Refusals.create("UNION without ALL in WITH RECURSIVE", "Use UNION ALL.");
      }
    } while (cursor.accept(","));
  }
}
