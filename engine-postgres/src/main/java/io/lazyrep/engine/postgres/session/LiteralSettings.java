package io.lazyrep.engine.postgres.session;

import io.lazyrep.engine.postgres.connection.BackendConnection;
import io.lazyrep.engine.postgres.connection.ReplyHandler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The settings that the server uses when it parses a statement, and that do not invalidate a parsed
 * one. Their values travel as the text of one array.
 */
public final class LiteralSettings {
  private static final List<String> NAMES =
      List.of(
          "timezone",
          "timezone_abbreviations",
          "datestyle",
          "intervalstyle",
          "lc_monetary",
          "array_nulls",
          "xmloption",
          "backslash_quote",
          "transform_null_equals",
          "client_encoding");
  private static final String GET_VALUES =
      NAMES.stream()
          .map(name -> "pg_catalog.current_setting('" + name + "')")
          .collect(Collectors.joining(", ", "SELECT ARRAY[", "]::pg_catalog.text"));
  private static final String SET_VALUES =
      """
      SELECT pg_catalog.lazyrep_set_config(name, ($1::pg_catalog.text::pg_catalog.text[])[index], true)
      FROM pg_catalog.unnest('{%s}'::pg_catalog.text[]) WITH ORDINALITY AS names (name, index)
      """
          .formatted(String.join(",", NAMES));

  private LiteralSettings() {}

  /** False only if {@code text} has no string, no {@code NULL} and no character beyond ASCII. */
  public static boolean canAffect(String text) {
    for (int index = 0; index < text.length(); index++) {
      char code = text.charAt(index);
      if (code == '\''
          || code > 127
          || (code == '$'
              && index + 1 < text.length()
              && !Character.isDigit(text.charAt(index + 1)))
          || ((code | 0x20) == 'n' && text.regionMatches(true, index, "null", 0, 4))) {
        return true;
      }
    }
    return false;
  }

  public static CompletableFuture<String> enqueueQuery(BackendConnection connection) {
    return connection.enqueue(GET_VALUES).thenApply(result -> result.getOnlyRow().getString(0));
  }

  /** Writes the Parse of {@code parser} under {@code values}. A statement survives a rollback. */
  public static void writeUnder(
      String values, BackendConnection connection, ReplyHandler handler, Runnable parser) {
    connection.writeInternalStatement("SAVEPOINT \"lazyrep:parse\"", handler);
    connection.writeInternalStatement(SET_VALUES, handler, values);
    parser.run();
    connection.writeInternalStatement("ROLLBACK TO \"lazyrep:parse\"", handler);
    connection.writeInternalStatement("RELEASE \"lazyrep:parse\"", handler);
  }
}
