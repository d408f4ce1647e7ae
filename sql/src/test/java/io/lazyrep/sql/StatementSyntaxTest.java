package io.lazyrep.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatementSyntaxTest {
  @Test
  void identifierIsFoundOnlyOutsideStringsAndComments() {
    assertThat(parse("SELECT t.CTID FROM t").mayHaveIdentifier("ctid"::equals)).isTrue();
    assertThat(parse("SELECT U&\"\\0063tid\"").mayHaveIdentifier("ctid"::equals)).isTrue();
    assertThat(parse("SELECT 'ctid' -- ctid").mayHaveIdentifier("ctid"::equals)).isFalse();
  }

  @Test
  void truncatedStatementMayHaveAnyIdentifier() {
    assertThat(StatementSyntax.parse("SELECT 1, ctid", 2).mayHaveIdentifier("ctid"::equals))
        .isTrue();
  }

  @Test
  void kindFollowsTheLeadingSemicolons() {
    assertThat(parse(";;COMMIT").skipLeadingSemicolons().kind()).isEqualTo(StatementKind.COMMIT);
  }

  @Test
  void shapeKeepsThePrecisionOfFloat() {
    assertThat(parse("SELECT 1::FLOAT /* p */ ( 24)").createShape())
        .isEqualTo(parse("SELECT 2::float ( 24)").createShape())
        .isNotEqualTo(parse("SELECT 1::float ( 25)").createShape());
  }

  private static StatementSyntax parse(String text) {
    return StatementSyntax.parse(text, 100);
  }
}
