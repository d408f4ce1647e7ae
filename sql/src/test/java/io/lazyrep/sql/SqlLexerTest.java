package io.lazyrep.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import org.junit.jupiter.api.Test;

class SqlLexerTest {
  @Test
  void decodesEveryKindOfQuoting() {
    String text =
        "SeLeCt \"A\"\"b\", 'it''s' -- c\n 'x', E'\\'\\n\\x41\\u00e9', $f$ $$ ' $f$, U&'\\0041' /* /* */ ; */ $12 1.5e-3::a$b";
    assertThat(SqlLexer.tokenize(text))
        .extracting(Token::value)
        .containsExactly(
            "select", "A\"b", ",", "it'sx", ",", "'\nAÃ©", ",", " $$ ' ", ",", "A", "$12", "1.5e-3",
            "::", "a$b");
  }

  @Property
  void coversArbitraryTextInOrder(
      @ForAll
          @Chars({
            '\'', '"', '$', 'e', 'U', '&', '\\', '-', '/', '*', '\n', '1', '.', ';', 'u', 'é'
          })
          String text) {
    int previousEnd = 0;
    for (Token token : SqlLexer.tokenize(text)) {
      assertThat(token.start()).isBetween(previousEnd, token.end() - 1);
      previousEnd = token.end();
    }
    assertThat(previousEnd).isLessThanOrEqualTo(text.length());
  }

  @Test
  void splitsOnlyAtTopLevelSemicolons() {
    String function =
        "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END";
    String rule = "CREATE RULE r AS ON INSERT TO t DO (SELECT 1; SELECT 2)";
    assertThat(SqlScript.split("BEGIN;;SELECT ';';" + function + ";" + rule + ";END; -- ;"))
        .containsExactly("BEGIN", "SELECT ';'", function, rule, "END");
  }

  @Test
  void classifiesByMoreThanTheFirstWord() {
    assertThat(
            Stream.of(
                    "ROLLBACK WORK TO s",
                    "ABORT",
                    "COMMIT PREPARED 'x'",
                    "PREPARE transaction AS SELECT 1",
                    "COPY (SELECT * FROM t) TO STDOUT",
                    "COPY s.to (a) FROM STDIN")
                .map(text -> StatementKind.classify(SqlLexer.tokenize(text))))
        .containsExactly(
            StatementKind.ROLLBACK_TO,
            StatementKind.ROLLBACK,
            StatementKind.TWO_PHASE,
            StatementKind.PREPARE,
            StatementKind.COPY_OUT,
            StatementKind.COPY_IN);
  }

  @Test
  void sharesAShapeOnlyAmongLiteralsOfOneType() {
    assertThat(getShape("SELECT f(1, 'a')")).isEqualTo(getShape("select  f(2147483647, E'b')"));
    assertThat(
            Stream.of(
                    "1",
                    "1.0",
                    "3000000000",
                    "2147483648",
                    "99999999999999999999",
                    "'1'",
                    "B'1'",
                    "$1")
                .map(literal -> getShape("SELECT f(" + literal + ")")))
        .doesNotHaveDuplicates();
  }

  private static StatementShape getShape(String text) {
    return StatementShape.of(SqlLexer.tokenize(text));
  }
}
