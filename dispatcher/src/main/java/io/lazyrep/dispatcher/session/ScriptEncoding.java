package io.lazyrep.dispatcher.session;

import io.lazyrep.core.SqlError;
import io.lazyrep.core.SqlErrorException;
import io.lazyrep.dispatcher.model.ClientEncoding;
import io.lazyrep.dispatcher.statement.ParsedStatement;
import io.lazyrep.sql.SqlText;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the encoding of one Query message for all of its statements. PostgreSQL decodes the message
 * when it arrives, but a backend gets each statement alone, after those that change the encoding.
 */
final class ScriptEncoding {
  private static final Pattern SETTING_WORDS =
      Pattern.compile(
          "client_encoding|\\b(set|local|session)\\s++names\\b|\\breset\\s++all\\b",
          Pattern.CASE_INSENSITIVE);

  private final ClientEncoding initial;

  /** Whether a statement since the last known encoding can have changed it. */
  private boolean mayHaveChanged;

  private ScriptEncoding(ClientEncoding initial) {
    this.initial = initial;
  }

  /** Returns null if {@code message} has the same meaning in every encoding. */
  static @Nullable ScriptEncoding find(String message, ClientEncoding encoding) {
    return SqlText.isAscii(message) ? null : new ScriptEncoding(encoding);
  }

  void addStatement(ParsedStatement statement) {
    String text = statement.statement().text();
    mayHaveChanged =
        switch (statement.kind()) {
          case ROLLBACK_TO -> true;
          // These can have megabytes of data.
          case DML -> text.contains("client_encoding");
          default -> SETTING_WORDS.matcher(text).find();
        };
  }

  /** Whether the last statement must run before the encoding of the next one is known. */
  boolean mayHaveChanged() {
    return mayHaveChanged;
  }

  /** Returns the statement {@code bytes} of the message in the encoding {@code current}. */
  String convertStatement(String bytes, ClientEncoding current) {
    if (current.equals(initial) || SqlText.isAscii(bytes)) {
      return bytes;
    }
    String text = initial.decodeText(bytes);
    try {
      if (initial.encodeText(text).equals(bytes)) {
        return current.encodeText(text);
      }
    } catch (SqlErrorException unconvertible) {
      throw createRefusal(current);
    }
    throw new SqlErrorException(
        "22021", "invalid byte sequence for encoding \"" + initial.name() + "\"");
  }

  private SqlErrorException createRefusal(ClientEncoding current) {
    return new SqlErrorException(
        SqlError.ofUnsupported(
            "a statement in %s cannot be converted to %s, which its message has made the client_encoding"
                .formatted(initial.name(), current.name()),
            "Change client_encoding in a message of its own."));
  }
}
