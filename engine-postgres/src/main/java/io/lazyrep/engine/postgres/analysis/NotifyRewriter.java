package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Replaces {@code NOTIFY} in the body of a routine or DO block with a call of {@code pg_notify},
 * which the capture sees. {@link RoutineRefusals} refuses the commands that remain. It also applies
 * {@link UnloggedRewriter} to the body.
 */
public final class NotifyRewriter {
  private static final int MAX_CHANNEL_LENGTH = 63;
  private static final Set<String> WORDS_BEFORE_RULE_ACTION = Set.of("do", "also", "instead");

  private NotifyRewriter() {}

  /** Returns {@code text} if there is nothing to replace. */
  public static String rewriteDefinition(String text) {
    return rewriteDefinition(text, SqlLexer.tokenize(text));
  }

  /** Returns {@code text}, whose tokens are {@code tokens}, if there is nothing to replace. */
  static String rewriteDefinition(String text, List<Token> tokens) {
    if (!RoutineRefusals.definesRoutine(tokens)) {
      return text;
    }
    String language = "plpgsql";
    Token body = null;
    for (int index = 1; index < tokens.size(); index++) {
      Token previous = tokens.get(index - 1);
      Token token = tokens.get(index);
      if (previous.isWord("language")) {
        language = token.value();
      } else if (token.type() == Token.Type.STRING
          && (previous.isWord("as") || tokens.get(0).isWord("do"))) {
        body = token;
      }
    }
    if (body == null || !(language.equals("plpgsql") || language.equals("sql"))) {
      return text;
    }
    // Unlike PERFORM, a condition leaves FOUND unchanged.
    String source =
        rewriteBody(
            UnloggedRewriter.removeUnlogged(body.value(), SqlLexer.tokenize(body.value())),
            language.equals("sql") ? "SELECT %s" : "IF %s IS NULL THEN END IF");
    return source.equals(body.value())
        ? text
        : text.substring(0, body.start())
            + " "
            + SqlText.quoteLiteral(source)
            + text.substring(body.end());
  }

  private static String rewriteBody(String source, String statementFormat) {
    List<Token> tokens = SqlLexer.tokenize(source);
    StringBuilder result = new StringBuilder();
    BitSet declarations = RoutineRefusals.findDeclarations(tokens);
    int copiedEnd = 0;
    for (int index = 0; index < tokens.size(); index++) {
      if (!tokens.get(index).isWord("notify")
          || declarations.get(index)
          || (index > 0 && WORDS_BEFORE_RULE_ACTION.contains(tokens.get(index - 1).value()))
          || !RoutineRefusals.isChannelCommand(tokens, index)) {
        continue;
      }
      boolean hasPayload = index + 3 < tokens.size() && tokens.get(index + 2).isSymbol(",");
      Token channel = tokens.get(index + 1);
      Token last = hasPayload ? tokens.get(index + 3) : channel;
      if (channel.isIdentifier() && (!hasPayload || last.type() == Token.Type.STRING)) {
        String call =
            "pg_catalog.pg_notify(%s%s, %s)"
                .formatted(
                    SqlText.quoteLiteral(channel.value()),
                    channel.value().length() > MAX_CHANNEL_LENGTH ? "::pg_catalog.name" : "",
                    hasPayload ? source.substring(last.start(), last.end()) : "''");
        result.append(source, copiedEnd, tokens.get(index).start());
        result.append(statementFormat.formatted(call));
        copiedEnd = last.end();
      }
    }
    return result.append(source, copiedEnd, source.length()).toString();
  }
}
