package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlError;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.h2.api.ErrorCode;
import org.h2.jdbc.JdbcException;
import org.h2.message.DbException;

/** Maps H2's errors to PostgreSQL's. One without a certain counterpart becomes a refusal. */
public final class H2Errors {
  private H2Errors() {}

  public static SqlError toSqlError(DbException exception) {
    String sqlState =
        switch (exception.getErrorCode()) {
          case ErrorCode.NULL_NOT_ALLOWED -> "23502";
          case ErrorCode.CHECK_CONSTRAINT_VIOLATED_1 -> "23514";
          case ErrorCode.VALUE_TOO_LONG_2 -> "22001";
          case ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE_1, ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE_2 ->
              "22003";
          case ErrorCode.DIVISION_BY_ZERO_1 -> "22012";
          case ErrorCode.DATA_CONVERSION_ERROR_1 -> "22P02";
          case ErrorCode.SCALAR_SUBQUERY_CONTAINS_MORE_THAN_ONE_ROW -> "21000";
          case ErrorCode.TABLE_OR_VIEW_NOT_FOUND_1,
              ErrorCode.TABLE_OR_VIEW_NOT_FOUND_WITH_CANDIDATES_2,
              ErrorCode.TABLE_OR_VIEW_NOT_FOUND_DATABASE_EMPTY_1,
              ErrorCode.VIEW_NOT_FOUND_1 ->
              "42P01";
          case ErrorCode.TABLE_OR_VIEW_ALREADY_EXISTS_1,
              ErrorCode.VIEW_ALREADY_EXISTS_1,
              ErrorCode.INDEX_ALREADY_EXISTS_1 ->
              "42P07";
          case ErrorCode.COLUMN_NOT_FOUND_1 -> "42703";
          case ErrorCode.AMBIGUOUS_COLUMN_NAME_1 -> "42702";
          case ErrorCode.DUPLICATE_COLUMN_NAME_1 -> "42701";
          case ErrorCode.INDEX_NOT_FOUND_1 -> "42704";
          // PostgreSQL also lets a foreign key reference a unique index.
          case ErrorCode.CONSTRAINT_NOT_FOUND_1 ->
              getMessage(exception).contains("PRIMARY KEY | UNIQUE") ? null : "42704";
          case ErrorCode.SCHEMA_NOT_FOUND_1 -> "3F000";
          case ErrorCode.SCHEMA_ALREADY_EXISTS_1 -> "42P06";
          case ErrorCode.SECOND_PRIMARY_KEY -> "42P16";
          case ErrorCode.CANNOT_DROP_2,
              ErrorCode.INDEX_BELONGS_TO_CONSTRAINT_2,
              ErrorCode.CONSTRAINT_IS_USED_BY_CONSTRAINT_2 ->
              "2BP01";

          case ErrorCode.GENERATED_COLUMN_CANNOT_BE_ASSIGNED_1 -> "428C9";
          case ErrorCode.OUT_OF_MEMORY -> "53200";
          default -> null;
        };
    return sqlState != null ? SqlError.of(sqlState, getMessage(exception)) : toRefusal(exception);
  }

  /**
   * Returns a refusal if PostgreSQL may resolve the name that H2 has rejected in {@code tokens}.
   */
  static RuntimeException refineNameError(
      DbException exception, List<Token> tokens, ExpressionTranslator translator) {
    int code = exception.getErrorCode();
    if (code == ErrorCode.AMBIGUOUS_COLUMN_NAME_1
        && tokens.stream().anyMatch(token -> token.isWord("using") || token.isWord("natural"))) {
      return Refusals.create(
          "this unqualified reference to a column of a join", "Qualify the column with its table.");
    } else if (code == ErrorCode.DUPLICATE_COLUMN_NAME_1
        && tokens.stream().anyMatch(token -> token.isWord("select"))) {
      return Refusals.create(
          "equal column names in a subquery in FROM or a WITH query", "Give the columns aliases.");
    } else if (code == ErrorCode.COLUMN_NOT_FOUND_1
        && (translator.mayNeedOuterColumns() || namesTable(getMessage(exception), tokens))) {
      return Refusals.create(
          "whole-row references, or outer columns in FROM (" + getMessage(exception) + ")");
    }
    return exception;
  }

  /**
   * Returns a refusal if H2 has failed to sort the duplicates of a limited subquery for a lookup in
   * an index of several columns. Only the outermost query's plan can be changed to avoid that.
   */
  static RuntimeException refineIndexError(ArrayIndexOutOfBoundsException exception) {
    return Arrays.stream(exception.getStackTrace())
            .anyMatch(frame -> frame.getMethodName().equals("convertToInPredicateValueList"))
        ? TypeResolver.createNestedRefusal("IN with a limited subquery that returns duplicates")
        : exception;
  }

  private static boolean namesTable(String message, List<Token> tokens) {
    for (DialectCursor cursor = new DialectCursor(tokens); !cursor.isAtEnd(); ) {
      Token token = cursor.next();
      if (token.isWord("from") || token.isWord("join")) {
        Token alias = cursor.peek(cursor.peek(1).isWord("as") ? 2 : 1);
        if (Stream.of(cursor.peek(0), alias)
            .anyMatch(name -> message.contains(SqlText.quoteIdentifier(name.value())))) {
          return true;
        }
      }
    }
    return false;
  }

  private static String getMessage(DbException exception) {
    return exception.getSQLException() instanceof JdbcException h2Exception
        ? h2Exception.getOriginalMessage()
        : String.valueOf(exception.getMessage());
  }

  static SqlError toRefusal(DbException exception) {
    return new SqlError(
        SqlError.FEATURE_NOT_SUPPORTED,
        "the embedded engine cannot run this statement" + Refusals.REMEDY,
        getMessage(exception),
        "Correct the statement if it is invalid.");
  }
}
