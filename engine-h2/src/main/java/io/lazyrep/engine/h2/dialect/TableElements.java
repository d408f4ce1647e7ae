package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.h2.util.HasSQL;
import org.jspecify.annotations.Nullable;

/** Translates column definitions and constraints, and names constraints as PostgreSQL does. */
final class TableElements {
  private static final Map<String, PgType> SERIAL_TYPES =
      Map.of(
          "smallserial",
          PgType.INT2,
          "serial2",
          PgType.INT2,
          "serial",
          PgType.INT4,
          "serial4",
          PgType.INT4,
          "bigserial",
          PgType.INT8,
          "serial8",
          PgType.INT8);
  private static final String[] CONSTRAINT_STARTS = {
    "constraint", "primary", "unique", "check", "foreign", "exclude", "like"
  };

  private final SchemaEdit edit;
  private final String schema;
  private final ObjectName table;
  private final List<String> columnNames = new ArrayList<>();
  private final List<String> columnDefinitions = new ArrayList<>();

  /** They run once the columns exist. Foreign keys come last, because they need unique keys. */
  private final List<Runnable> constraintSteps = new ArrayList<>();

  private final List<Consumer<SchemaEdit>> foreignKeySteps = new ArrayList<>();

  TableElements(SchemaEdit edit, ObjectName qualifiedTable) {
    this.edit = edit;
    schema = Objects.requireNonNull(qualifiedTable.schema());
    table = qualifiedTable;
    if (edit.getScope().findRelation(table) instanceof StoredTable existing) {
      Arrays.stream(existing.getColumns()).forEach(column -> columnNames.add(column.getName()));
    }
  }

  static boolean isAtConstraint(DialectCursor cursor) {
    return Arrays.stream(CONSTRAINT_STARTS).anyMatch(cursor::isAt);
  }

  void readElement(DialectCursor cursor) {
    if (isAtConstraint(cursor)) {
      readConstraint(cursor, cursor.accept("constraint") ? cursor.readIdentifier() : null, null);
    } else {
      readColumn(cursor);
    }
    cursor.expectEnd();
  }

  /** Returns H2's definitions of the columns that were read. */
  List<String> getColumnDefinitions() {
    return columnDefinitions;
  }

  /** Adds the constraints other than foreign keys. */
  void addConstraints() {
    constraintSteps.forEach(Runnable::run);
  }

  /** {@code targetEdit} is the edit of these elements, or a later one of the same statement. */
  void addForeignKeys(SchemaEdit targetEdit) {
    foreignKeySteps.forEach(step -> step.accept(targetEdit));
  }

  /**
   * Translates the default or the generation expression of {@code column}. As in PostgreSQL, a
   * literal is converted once, with the time zone of this session.
   */
  String translateValue(String column, PgType type, List<Token> tokens) {
    String sql =
        translateExpression(
            tokens, "UPDATE " + table.toSql() + " SET " + SqlText.quoteIdentifier(column) + " = ");
    List<Token> content = OutputNames.stripParentheses(tokens);
    return content.size() == 1
            && content.get(0).type() == Token.Type.STRING
            && !Set.of(PgType.TEXT, PgType.VARCHAR, PgType.BPCHAR).contains(type)
        ? "("
            + new ExpressionTranslator(edit.getScope(), List.of())
                .formatLiteral(content.get(0).value(), new TypeName(type, type.getH2Name()))
            + ")"
        : sql;
  }

  /** {@code statementPrefix} and the expression form a statement that checks its type. */
  private String translateExpression(List<Token> tokens, String statementPrefix) {
    if (tokens.stream()
        .anyMatch(token -> token.isWord("select") || token.type() == Token.Type.PARAMETER)) {
      throw Refusals.create("subqueries and parameters in a table definition");
    }
    StatementGrammar.checkExpression(edit.getScope(), tokens);
    ExpressionTranslator translator = ExpressionTranslator.createForDefinition(edit.getScope());
    String sql = "(" + translator.translate(tokens) + ")";
    if (translator.hasCalled("set_config") || translator.hasCalled("pg_notify")) {
      throw Refusals.create("set_config() and pg_notify() in a table definition");
    }
    constraintSteps.add(() -> edit.checkStoredQuery(statementPrefix + sql));
    return sql;
  }

  private void readColumn(DialectCursor cursor) {
    String name = cursor.readIdentifier();
    columnNames.add(name);
    PgType serialType = SERIAL_TYPES.get(cursor.peek(0).value());
    TypeName type;
    String value = "";
    String attributes = "";
    if (serialType != null) {
      cursor.next();
      type = new TypeName(serialType, serialType.getH2Name());
      value = defineSequence(name, serialType, List.of());
    } else {
      type = TypeName.read(cursor);
    }
    boolean isNotNull = serialType != null;
    while (!cursor.isAtEnd()) {
      String constraintName = cursor.accept("constraint") ? cursor.readIdentifier() : null;
      if (cursor.accept("not", "null")) {
        isNotNull = true;
      } else if (cursor.accept("default")) {
        List<Token> expression =
            new ArrayList<>(cursor.isAt("null") ? List.of(cursor.next()) : List.of());
        expression.addAll(
            cursor.readUntil(
                "constraint",
                "not",
                "null",
                "primary",
                "unique",
                "check",
                "references",
                "generated"));
        value = " DEFAULT " + translateValue(name, type.type(), expression);
      } else if (cursor.accept("generated", "always", "as", "identity")
          || cursor.accept("generated", "by", "default", "as", "identity")) {
        attributes =
            cursor.peek(-3).isWord("always")
                ? " COMMENT '" + StoredTable.ALWAYS_IDENTITY_COMMENT + "'"
                : " COMMENT '" + StoredTable.DEFAULT_IDENTITY_COMMENT + "'";
        value =
            defineSequence(name, type.type(), cursor.isAt("(") ? cursor.readGroup() : List.of());
        isNotNull = true;
      } else if (cursor.accept("generated", "always", "as")) {
        List<Token> expression = cursor.readGroup();
        if (ExpressionTranslator.isMutable(expression)) {
          throw new SqlErrorException("42P17", "generation expression is not immutable");
        }
        value = " GENERATED ALWAYS AS " + translateValue(name, type.type(), expression);
        cursor.expect("stored");
        constraintSteps.add(() -> SchemaRules.checkGeneration(edit.getColumn(table, name)));
      } else if (!cursor.accept("null")) {
        readConstraint(cursor, constraintName, name);
      }
    }
    columnDefinitions.add(
        SqlText.quoteIdentifier(name)
            + " "
            + type.h2Name()
            + value
            + attributes
            + (isNotNull ? " NOT NULL" : ""));
  }

  private String defineSequence(String column, PgType type, List<Token> options) {
    ObjectName name =
        new ObjectName(schema, edit.generateName(schema, List.of(table.name(), column), "seq"));
    edit.getSequences()
        .add(SequenceOptions.readSequence(new DialectCursor(options), name, type, true));
    return " DEFAULT " + ExpressionTranslator.formatNextValue(name.toSql());
  }

  /** {@code column} is null for a table constraint, which lists its columns. */
  private void readConstraint(
      DialectCursor cursor, @Nullable String name, @Nullable String column) {
    Supplier<List<String>> columnReader =
        () -> column == null ? cursor.readIdentifierList() : List.of(column);
    if (cursor.accept("primary", "key")) {
      List<String> columns = columnReader.get();
      constraintSteps.add(
          () -> {
            columns.forEach(
                key ->
                    edit.executeStatement(
                        "ALTER TABLE "
                            + table.toSql()
                            + " ALTER COLUMN "
                            + SqlText.quoteIdentifier(key)
                            + " SET NOT NULL"));
            addConstraint(edit, name, List.of(), "pkey", "PRIMARY KEY " + formatColumns(columns));
          });
    } else if (cursor.accept("unique")) {
      List<String> columns = columnReader.get();
      constraintSteps.add(
          () -> addConstraint(edit, name, columns, "key", "UNIQUE " + formatColumns(columns)));
    } else if (cursor.accept("check")) {
      List<Token> condition = cursor.readGroup();
      String sql =
          "CHECK " + translateExpression(condition, "SELECT 1 FROM " + table.toSql() + " WHERE ");
      constraintSteps.add(
          () -> {
            List<String> columns =
                condition.stream()
                    .filter(Token::isIdentifier)
                    .map(Token::value)
                    .filter(columnNames::contains)
                    .distinct()
                    .toList();
            addConstraint(edit, name, columns.size() == 1 ? columns : List.of(), "check", sql);
          });
    } else {
      if (column == null) {
        cursor.expect("foreign", "key");
      }
      List<String> columns = columnReader.get();
      String sql = "FOREIGN KEY " + formatColumns(columns) + readReference(cursor);
      foreignKeySteps.add(targetEdit -> addConstraint(targetEdit, name, columns, "fkey", sql));
    }
    cursor.accept("not", "deferrable");
    cursor.accept("initially", "immediate");
  }

  private String readReference(DialectCursor cursor) {
    cursor.expect("references");
    ObjectName parent = ObjectName.read(cursor);
    // The scope does not contain a table that this statement creates.
    boolean isSelfReference =
        edit.getScope().getCandidateSchemas(parent).stream()
            .map(candidate -> new ObjectName(candidate, parent.name()))
            .filter(name -> name.equals(table) || edit.getScope().findRelation(name) != null)
            .limit(1)
            .anyMatch(table::equals);
    String parentSql =
        isSelfReference
            ? table.toSql()
            : edit.getScope().getTable(parent).getSQL(HasSQL.DEFAULT_SQL_FLAGS);
    StringBuilder sql = new StringBuilder(" REFERENCES " + parentSql);
    sql.append(cursor.isAt("(") ? formatColumns(cursor.readIdentifierList()) : "");
    cursor.accept("match", "simple");
    while (cursor.accept("on", "delete") || cursor.accept("on", "update")) {
      sql.append(" ON ").append(cursor.peek(-1).value()).append(' ');
      sql.append(
          Stream.of("cascade", "restrict", "no action", "set null", "set default")
              .filter(action -> cursor.accept(action.split(" ", -1)))
              .findFirst()
              .orElseThrow(cursor::createRefusal));
    }
    return sql.toString();
  }

  private void addConstraint(
      SchemaEdit targetEdit,
      @Nullable String name,
      List<String> columns,
      String suffix,
      String definition) {
    List<String> parts = Stream.concat(Stream.of(table.name()), columns.stream()).toList();
    String constraintName = name != null ? name : targetEdit.generateName(schema, parts, suffix);
    targetEdit.executeStatement(
        "ALTER TABLE "
            + table.toSql()
            + " ADD CONSTRAINT "
            + SqlText.quoteIdentifier(constraintName)
            + " "
            + definition);
  }

  static String formatColumns(List<String> columns) {
    return columns.stream()
        .map(SqlText::quoteIdentifier)
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
