package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.types.Conversions;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.h2.command.dml.Insert;
import org.h2.command.dml.Update;
import org.h2.command.query.Query;
import org.h2.command.query.QueryOrderBy;
import org.h2.command.query.Select;
import org.h2.command.query.SelectUnion;
import org.h2.command.query.TableValueConstructor;
import org.h2.expression.Expression;
import org.h2.expression.ExpressionColumn;
import org.h2.expression.ValueExpression;
import org.h2.table.Column;
import org.h2.table.TableFilter;
import org.h2.value.TypeInfo;
import org.h2.value.Value;

/** The types that the clauses of a statement accept. The rules run after H2 has optimized it. */
final class ClauseRules {
  private final TypeResolver types;

  ClauseRules(TypeResolver types) {
    this.types = types;
  }

  /** Returns the rule for {@code node}, which is not yet optimized. */
  Runnable createRule(Object node) {
    if (node instanceof Update update) {
      return createUpdateRule(update);
    } else if (node instanceof TableFilter filter) {
      return () -> removeLimitedLookups(filter);
    } else if (node instanceof Insert insert) {
      return () -> checkInsert(insert);
    } else if (node instanceof Query query) {
      if (node instanceof Select select) {
        checkSelect(select);
      }
      return () -> checkQuery(query);
    }
    return () -> {};
  }

  /**
   * H2 fails if it looks up the duplicates of a limited subquery in an index of several columns.
   */
  private static void removeLimitedLookups(TableFilter filter) {
    if (filter.getTable() instanceof StoredTable
        && filter.getIndex() != null
        && filter.getIndex().getIndexColumns().length > 1) {
      ((List<?>) H2Internals.getFieldValue(filter, "indexConditions"))
          .removeIf(
              condition ->
                  H2Internals.findFieldValue(condition, "expressionQuery") instanceof Query query
                      && (query.getFetch() != null || query.getOffset() != null));
    }
  }

  private static void checkSelect(Select select) {
    Set<String> names = new HashSet<>();
    List<Column> mergedColumns = new ArrayList<>();
    for (Object element : (List<?>) H2Internals.getFieldValue(select, "filters")) {
      TableFilter filter = (TableFilter) element;
      if (!names.add(filter.getSchemaName() + "." + filter.getTableAlias())) {
        throw new SqlErrorException(
            "42712", "table name \"" + filter.getTableAlias() + "\" specified more than once");
      }
      if (filter.getCommonJoinColumns() != null) {
        mergedColumns.addAll(filter.getCommonJoinColumns().keySet());
      }
      Arrays.stream(filter.getColumns())
          .filter(filter::isCommonJoinColumnToExclude)
          .forEach(mergedColumns::add);
    }
    checkMergedColumns(mergedColumns);
    if (select.isStandardDistinct()
        && (Integer) H2Internals.getFieldValue(select, "resultColumnCount")
            > select.getColumnCount()) {
      throw Refusals.create("SELECT DISTINCT with a sort key that is not in the select list");
    }
    if (H2Internals.findFieldValue(select, "distinctIndexes") instanceof int[] indexes
        && H2Internals.findFieldValue(select, "orderList") instanceof List<?> order) {
      IntFunction<String> formatColumn =
          index -> formatSortKey(select.getExpressions().get(index).getNonAliasExpression());
      List<String> keys = Arrays.stream(indexes).mapToObj(formatColumn).toList();
      if (order.stream()
          .mapToInt(item -> ((QueryOrderBy) item).columnIndexExpr.getValue(null).getInt() - 1)
          .mapToObj(formatColumn)
          .distinct()
          .limit(keys.size())
          .anyMatch(key -> !keys.contains(key))) {
        throw Refusals.create("DISTINCT ON with other expressions than the first of ORDER BY");
      }
    }
  }

  private static String formatSortKey(Expression key) {
    return (key instanceof ExpressionColumn column ? column.getTableFilter() : "")
        + GroupingRule.formatKey(key);
  }

  /** PostgreSQL converts both columns of {@code USING} to one type, and H2 picks one of them. */
  private static void checkMergedColumns(List<Column> columns) {
    Map<String, Integer> typesByName = new HashMap<>();
    for (Column column : columns) {
      int type = column.getType().getValueType();
      if (typesByName.computeIfAbsent(column.getName(), name -> type) != type) {
        throw Refusals.create("USING or NATURAL with columns of different types", "Use ON.");
      }
    }
  }

  private Runnable createUpdateRule(Update update) {
    Object[] actions = H2Internals.getUpdateActions(update);
    List<Runnable> checks = new ArrayList<>();
    for (Column column : update.getTable().getColumns()) {
      Object action = actions[column.getColumnId()];
      String kind = action == null ? "" : action.getClass().getSimpleName();
      if (StoredTable.isAlwaysIdentity(column)
          && (kind.equals("SetSimple") || kind.equals("SetMultiple"))) {
        throw StoredTable.createIdentityError(column);
      } else if (kind.equals("SetSimple")) {
        checks.add(() -> types.requireUpdatable(readExpression(action), column));
      } else if (kind.equals("SetMultiple")) {
        // Optimization can fold the row into one constant.
        Operand row = readExpression(H2Internals.getFieldValue(action, "row"));
        int position = (Integer) H2Internals.getFieldValue(action, "position");
        checks.add(
            () -> {
              List<Operand> fields = row.expandRow();
              if (position >= fields.size()) {
                throw new SqlErrorException(
                    "42601", "number of columns does not match number of values");
              }
              types.requireUpdatable(fields.get(position), column);
            });
      }
    }
    return () -> checks.forEach(Runnable::run);
  }

  private static Operand readExpression(Object owner) {
    return Operand.createDetached((Expression) H2Internals.getFieldValue(owner, "expression"));
  }

  private void checkInsert(Insert insert) {
    Column[] columns = (Column[]) H2Internals.getFieldValue(insert, "columns");
    if (H2Internals.findFieldValue(insert, "query") instanceof Query query) {
      List<Operand> values = Operand.listColumns(query);
      for (int index = 0; index < columns.length; index++) {
        types.requireAssignable(values.get(index), columns[index]);
      }
    }
    for (Object row : (List<?>) H2Internals.getFieldValue(insert, "valuesExpressionList")) {
      for (int index = 0; index < columns.length; index++) {
        Expression value = ((Expression[]) row)[index];
        if (value != null && value != ValueExpression.DEFAULT) {
          types.requireAssignable(Operand.createDetached(value), columns[index]);
        }
      }
    }
  }

  private void checkQuery(Query query) {
    SideEffectRule.checkQuery(query);
    for (Expression count : new Expression[] {query.getFetch(), query.getOffset()}) {
      if (count != null) {
        // H2 does not optimize these expressions, which gives an operation its type.
        Operand operand = Operand.createDetached(count.optimize(query.getSession()));
        types.requireCategory(
            operand, TypeInfo.TYPE_BIGINT, TypeResolver.DATATYPE_MISMATCH, "LIMIT or OFFSET");
        if (Conversions.isFloat(operand.getValueType())) {
          throw Refusals.create("a floating-point LIMIT or OFFSET", "Cast it to bigint.");
        }
      }
    }
    if (query instanceof SelectUnion union) {
      for (Query side : List.of(union.getLeft(), union.getRight())) {
        if (side instanceof SelectUnion) {
          Operand.listColumns(side).forEach(types::resolveAsText);
        }
      }
      resolveColumns(
          List.of(Operand.listColumns(union.getLeft()), Operand.listColumns(union.getRight())));
      if (union.getUnionType() == SelectUnion.UnionType.INTERSECT) {
        checkIntersectionScales(union);
      }
    } else if (query instanceof TableValueConstructor) {
      resolveColumns(
          ((List<?>) H2Internals.getFieldValue(query, "rows"))
              .stream()
                  .map(
                      row ->
                          ((List<?>) row)
                              .stream()
                                  .map(value -> Operand.createDetached((Expression) value))
                                  .toList())
                  .toList());
    }
    if (query.getForUpdate() != null) {
      checkLockedTables(query);
    }
  }

  /** Of two equal numbers, PostgreSQL returns the left one, and H2 the right one. */
  private static void checkIntersectionScales(SelectUnion union) {
    for (int index = 0; index < union.getColumnCount(); index++) {
      TypeInfo left = Operand.listColumns(union.getLeft()).get(index).getType();
      TypeInfo right = Operand.listColumns(union.getRight()).get(index).getType();
      if ((left.getValueType() == Value.NUMERIC || right.getValueType() == Value.NUMERIC)
          && (left.getScale() != right.getScale() || left.getScale() >= PgType.UNLIMITED_SCALE)) {
        throw Refusals.create(
            "INTERSECT of numeric values whose scales can differ",
            "Cast both to one type numeric(precision, scale).");
      }
    }
  }

  private void resolveColumns(List<List<Operand>> rows) {
    for (List<Operand> column : TypeResolver.transposeRows(rows)) {
      types.resolveAlternatives(column, TypeResolver.DATATYPE_MISMATCH);
    }
  }

  /** H2 silently locks nothing through a view, a derived table or an outer join. */
  private static void checkLockedTables(Query query) {
    if (!(query instanceof Select select)) {
      throw Refusals.create("a locking clause with UNION, INTERSECT, EXCEPT or VALUES");
    }
    TableFilter topFilter = select.getTopTableFilter();
    if (topFilter != null) {
      topFilter.visit(
          filter -> {
            if (!(filter.getTable() instanceof StoredTable) || filter.isJoinOuter()) {
              throw Refusals.create(
                  "a locking clause on a view, a subquery or an outer join",
                  "Lock the rows of a table.");
            }
          });
    }
  }
}
