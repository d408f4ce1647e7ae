package io.lazyrep.engine.h2.dialect;

import io.lazyrep.engine.h2.storage.StoredTable;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.h2.command.query.Select;
import org.h2.expression.ExpressionColumn;
import org.h2.expression.condition.Comparison;
import org.h2.index.IndexCondition;
import org.h2.index.IndexSort;
import org.h2.result.SortOrder;
import org.h2.table.Column;
import org.h2.table.IndexColumn;
import org.h2.table.TableFilter;
import org.h2.value.Value;

/**
 * Lets a query read its rows in the order of an index whose first columns it fixes, as in {@code
 * WHERE a = 1 ORDER BY b LIMIT 2}. H2 would read and sort every row with {@code a = 1}.
 */
final class IndexOrder {
  private IndexOrder() {}

  /** {@code select} must be prepared. */
  static void avoidSort(Select select) {
    TableFilter filter = select.getTopTableFilter();
    if (!(H2Internals.findFieldValue(select, "sort") instanceof SortOrder sort)
        || select.getFetch() == null
        || select.isGroupQuery()
        || select.isWindowQuery()
        || select.isAnyDistinct()
        || select.getForUpdate() != null
        || filter == null
        || filter.getJoin() != null
        || filter.getNestedJoin() != null
        || !(filter.getTable() instanceof StoredTable)) {
      return;
    }
    List<IndexColumn> keys = listKeysAfterFixedPrefix(filter);
    int[] columnIndexes = sort.getQueryColumnIndexes();
    if (keys.size() < columnIndexes.length) {
      return;
    }
    boolean isReverse = isReversed(sort, keys, 0);
    for (int i = 0; i < columnIndexes.length; i++) {
      if (!(select.getExpressions().get(columnIndexes[i]).getNonAliasExpression()
              instanceof ExpressionColumn reference)
          || !filter.equals(reference.getTableFilter())
          || !reference.getColumn().equals(keys.get(i).column)
          || reference.getColumn().isNullable()
          || isReversed(sort, keys, i) != isReverse) {
        return;
      }
    }
    filter.setIndex(filter.getIndex(), isReverse);
    H2Internals.setFieldValue(select, "indexSortedColumns", IndexSort.FULLY_SORTED);
  }

  private static boolean isReversed(SortOrder sort, List<IndexColumn> keys, int index) {
    return ((sort.getSortTypes()[index] ^ keys.get(index).sortType) & SortOrder.DESCENDING) != 0;
  }

  /** Returns no columns if {@code filter} looks up several ranges of its index. */
  private static List<IndexColumn> listKeysAfterFixedPrefix(TableFilter filter) {
    Set<Column> fixedColumns = new HashSet<>();
    for (Object element : (List<?>) H2Internals.getFieldValue(filter, "indexConditions")) {
      IndexCondition condition = (IndexCondition) element;
      if (condition.isCompoundColumns()
          || condition.getExpression() == null
          || condition.getCompareType() == Comparison.IN_ARRAY) {
        return List.of();
      } else if (condition.getCompareType() == Comparison.EQUAL
          && condition.getExpression().getType().getValueType() != Value.CHAR) {
        fixedColumns.add(condition.getColumn());
      }
    }
    return Arrays.stream(filter.getIndex().getIndexColumns())
        .dropWhile(key -> fixedColumns.contains(key.column))
        .toList();
  }
}
