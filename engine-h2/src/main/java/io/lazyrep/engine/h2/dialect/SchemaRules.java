package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.types.Conversions;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.h2.constraint.Constraint;
import org.h2.constraint.ConstraintCheck;
import org.h2.constraint.ConstraintReferential;
import org.h2.engine.Database;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionVisitor;
import org.h2.table.Column;
import org.h2.table.IndexColumn;
import org.h2.table.Table;
import org.h2.value.DataType;
import org.h2.value.Value;

/**
 * Rejects the schema changes that H2 accepts and PostgreSQL does not. The rules apply only to what
 * a statement changes, so a stored schema that violates one still opens.
 */
final class SchemaRules {
  private SchemaRules() {}

  /** H2 would silently drop the foreign keys that reference {@code column}. */
  static void checkDroppable(Column column, boolean cascades) {
    boolean isGenerationInput = isGenerationInput(column);
    if (cascades && isGenerationInput) {
      throw Refusals.create("dropping a generated column through CASCADE", "Drop it first.");
    } else if (!cascades && (isGenerationInput || isReferenced(column))) {
      throw new SqlErrorException(
          "2BP01",
          "cannot drop column %s of table %s because other objects depend on it"
              .formatted(column.getName(), column.getTable().getName()));
    }
  }

  private static boolean isReferenced(Column column) {
    for (Constraint constraint : column.getTable().getConstraints()) {
      if (constraint instanceof ConstraintReferential key
          && containsColumn(key.getRefColumns(), column)
          && !containsColumn(key.getColumns(), column)) {
        return true;
      }
    }
    return false;
  }

  private static boolean containsColumn(IndexColumn[] columns, Column column) {
    return Arrays.stream(columns).anyMatch(each -> each.column.equals(column));
  }

  private static boolean isGenerationInput(Column column) {
    HashSet<Column> inputs = new HashSet<>();
    for (Column other : column.getTable().getColumns()) {
      if (other.isGenerated()) {
        other
            .getDefaultExpression()
            .isEverything(ExpressionVisitor.getColumnsVisitor(inputs, column.getTable()));
      }
    }
    return inputs.contains(column);
  }

  /** The type rules have accepted the expressions on {@code column} only for its present type. */
  static void checkTypeChange(Column column, PgType newType) {
    if (isGenerationInput(column)) {
      throw Refusals.create("changing the type of a column that a generated column uses");
    }
    PgType oldType = PgType.of(column.getType());
    if (Set.of(
            Set.of(oldType),
            Set.of(PgType.INT2, PgType.INT4, PgType.INT8),
            Set.of(PgType.TEXT, PgType.VARCHAR))
        .stream()
        .anyMatch(types -> types.contains(oldType) && types.contains(newType))) {
      return;
    }
    for (Constraint constraint : column.getTable().getConstraints()) {
      if (constraint instanceof ConstraintCheck check
          && check.getReferencedColumns(column.getTable()).contains(column)
          && !(isExactNumber(oldType) && isExactNumber(newType) && !hasDivision(check))) {
        throw Refusals.create(
            "this change of type while constraint " + check.getName() + " uses the column",
            "Drop the constraint, and add it again afterwards.");
      }
    }
  }

  private static boolean isExactNumber(PgType type) {
    return Set.of(PgType.INT2, PgType.INT4, PgType.INT8, PgType.NUMERIC).contains(type);
  }

  private static boolean hasDivision(ConstraintCheck check) {
    return check.getExpression().getTraceSQL().matches("(?s).*(/|%|MOD\\().*");
  }

  /** {@code change} is {@code set default}, or one of the other actions on a column. */
  static void checkAttributeChange(Column column, String change) {
    boolean isIdentity = StoredTable.isIdentity(column);
    if (change.endsWith("default")
        ? isIdentity || column.isGenerated()
        : isIdentity && change.equals("drop not null")) {
      throw new SqlErrorException(
          "42601",
          "column \"%s\" of relation \"%s\" is %s column"
              .formatted(
                  column.getName(),
                  column.getTable().getName(),
                  isIdentity ? "an identity" : "a generated"));
    }
  }

  /** The value of the generated {@code column} must not depend on the session's time zone. */
  static void checkGeneration(Column column) {
    checkZoneIndependent(column.getType().getValueType(), List.of(column.getDefaultExpression()));
  }

  private static void checkZoneIndependent(int resultType, List<Expression> operands) {
    Set<Integer> types = new HashSet<>(Set.of(resultType));
    for (Expression operand : operands) {
      if (operand.getType() != null) {
        types.add(operand.getType().getValueType());
        checkZoneIndependent(
            operand.getType().getValueType(),
            SyntaxTreeWalker.listOperands(operand).stream().map(Operand::getExpression).toList());
      }
    }
    if (types.remove(Value.TIMESTAMP_TZ)
        && types.stream()
            .anyMatch(
                type ->
                    DataType.isDateTimeType(type)
                        || DataType.isIntervalType(type)
                        || DataType.isCharacterStringType(type))) {
      throw Refusals.create(
          "a generated column that converts or shifts a timestamptz", "Use type timestamp.");
    }
  }

  /** A referencing number needs an implicit cast to the type of the referenced one. */
  static void checkForeignKeyTypes(Database oldDatabase, Database newDatabase) {
    Set<String> names = findNarrowingKeys(newDatabase);
    names.removeAll(findNarrowingKeys(oldDatabase));
    if (!names.isEmpty()) {
      throw new SqlErrorException(
          TypeResolver.DATATYPE_MISMATCH,
          "foreign key constraint " + names.iterator().next() + " has incompatible column types");
    }
  }

  private static Set<String> findNarrowingKeys(Database database) {
    Set<String> names = new HashSet<>();
    for (Table table : database.getAllTablesAndViews()) {
      for (Constraint constraint : table.getConstraints()) {
        if (constraint instanceof ConstraintReferential key) {
          for (int index = 0; index < key.getColumns().length; index++) {
            if (rankNumber(key.getColumns()[index]) > rankNumber(key.getRefColumns()[index])) {
              names.add(key.getTraceSQL());
            }
          }
        }
      }
    }
    return names;
  }

  private static int rankNumber(IndexColumn key) {
    int type = key.column.getType().getValueType();
    return Conversions.isFloat(type) ? 2 : type == Value.NUMERIC ? 1 : 0;
  }
}
