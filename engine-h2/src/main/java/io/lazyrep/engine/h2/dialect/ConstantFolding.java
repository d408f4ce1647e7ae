package io.lazyrep.engine.h2.dialect;

import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.util.List;

/** H2 evaluates the constant expressions of a derived table while it parses, before any check. */
final class ConstantFolding {
  private static final String VARIABLE_ONE = "CAST(SIGN(RAND()) AS SMALLINT)";

  private ConstantFolding() {}

  /**
   * Returns H2's {@code sql} with a variable operand in each division, {@code LIKE} and cast of a
   * boolean. The types stay the same. The result is checked and never executed.
   */
  static String preventFolding(String sql) {
    List<Token> tokens = SqlLexer.tokenize(sql);
    StringBuilder result = new StringBuilder();
    int copiedLength = 0;
    for (int index = 0; index + 1 < tokens.size(); index++) {
      Token token = tokens.get(index);
      Token next = tokens.get(index + 1);
      result.append(sql, copiedLength, token.start());
      copiedLength = token.start();
      if (token.isSymbol("/")) {
        result.append("* ").append(VARIABLE_ONE).append(' ');
      } else if (token.type() == Token.Type.STRING && isLike(tokens, index + 1)) {
        result.append("REPEAT('', ").append(VARIABLE_ONE).append(") || ");
      } else if ((token.isWord("true") || token.isWord("false"))
          && (next.isSymbol("::")
              || (index > 1 && tokens.get(index - 2).isWord("cast") && next.isWord("as")))) {
        result.append("(RAND() < 1)");
        copiedLength = token.end();
      }
    }
    return result.append(sql, copiedLength, sql.length()).toString();
  }

  private static boolean isLike(List<Token> tokens, int index) {
    Token operator =
        tokens.get(
            tokens.get(index).isWord("not") && index + 1 < tokens.size() ? index + 1 : index);
    return operator.isWord("like") || operator.isWord("ilike");
  }
}
