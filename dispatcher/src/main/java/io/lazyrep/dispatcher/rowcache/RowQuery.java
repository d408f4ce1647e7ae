package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.TableLayout;
import io.lazyrep.dispatcher.model.ReportedParameters;
import io.lazyrep.pgwire.BindArguments;
import io.lazyrep.sql.SimpleSelect;
import io.lazyrep.sql.SimpleSelect.Comparison;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link SimpleSelect} whose names are resolved, and which the rows of one scope can answer. */
final class RowQuery {
  private static final byte[] TAG_PREFIX = "SELECT ".getBytes(StandardCharsets.US_ASCII);

  private record Output(int field, ValueType type, boolean isBinary) {}

  private record Filter(int field, ValueType type, Comparison comparison, int operandIndex) {}

  private record SortKey(int field, ValueType type, boolean isDescending) {}

  /**
   * A scope key whose columns the conditions fix.
   *
   * @param operandIndexes one for each column of {@code key}
   * @param otherFilters the conditions that remain for the rows of the scope
   */
  record Access(
      int keyIndex, ScopeKey key, List<Integer> operandIndexes, List<Filter> otherFilters) {
    /** Writes the prefix of the scope's entry, and returns the low 32 bits of the scope. */
    int writePrefix(Row operands, RowBuffer prefix) {
      prefix.length = 0;
      prefix.addInteger(keyIndex, 1);
      long scope = key.seed();
      for (int column = 0; column < operandIndexes.size(); column++) {
        int index = operandIndexes.get(column);
        operands.copyFieldTo(index, prefix);
        scope = operands.hashField(index, key.columns().get(column).type(), scope);
      }
      return (int) scope;
    }
  }

  final TableLayout layout;

  /** The fields that it reads, and those of the identity. */
  final BitSet fields = new BitSet();

  /** The shortest key first. */
  final List<Access> accesses = new ArrayList<>();

  /** The type that each operand of the statement is compared with. */
  final List<ValueType> operandTypes = new ArrayList<>();

  private final List<Output> outputs = new ArrayList<>();
  private final List<Filter> filters = new ArrayList<>();
  private final List<SortKey> sortKeys = new ArrayList<>();
  private final int limitIndex;

  private RowQuery(TableLayout layout, int limitIndex) {
    this.layout = layout;
    this.limitIndex = limitIndex;
  }

  /**
   * Returns null unless the cache gives exactly the server's result.
   *
   * @param arguments those of an execution that has succeeded, or null for a Query message
   */
  static @Nullable RowQuery create(
      SimpleSelect select,
      TableLayout layout,
      @Nullable BindArguments arguments,
      ReportedParameters parameters) {
    RowQuery query = new RowQuery(layout, select.limitIndex());
    boolean isExact =
        parameters.get("client_encoding").equals("UTF8")
            && parameters.get("server_encoding").equals("UTF8")
            && layout.identityFields().stream().allMatch(field -> query.useField(field) != null)
            && query.tryAddOutputs(select, arguments, parameters)
            && select.conditions().stream().allMatch(query::tryAddFilter)
            && select.sortKeys().stream().allMatch(query::tryAddSortKey);
    if (!isExact) {
      return null;
    }
    if (select.limitIndex() != SimpleSelect.NO_OPERAND) {
      query.operandTypes.add(ValueType.BIGINT);
    }
    IntStream.range(0, layout.indexedKeys().size()).forEach(query::addAccess);
    Collections.reverse(query.accesses);
    return query.accesses.isEmpty() ? null : query;
  }

  /** A statement has one char for each byte, which equals the character only for ASCII. */
  private int findField(String name) {
    return name.chars().allMatch(character -> character < 128) ? layout.findField(name) : -1;
  }

  private @Nullable ValueType useField(int field) {
    if (field < 0) {
      return null;
    }
    fields.set(field);
    return ValueType.find(layout.columns().get(field).typeOid());
  }

  private boolean tryAddOutputs(
      SimpleSelect select, @Nullable BindArguments arguments, ReportedParameters parameters) {
    boolean selectsAll = select.columns().isEmpty();
    int count = selectsAll ? layout.columns().size() : select.columns().size();
    for (int index = 0; index < count; index++) {
      int field = selectsAll ? index : findField(select.columns().get(index));
      ValueType type = useField(field);
      boolean isBinary = arguments != null && arguments.isResultBinary(index);
      if (type == null || !(isBinary || TextFormat.isSupported(type, parameters))) {
        return false;
      }
      outputs.add(new Output(field, type, isBinary));
    }
    return true;
  }

  private boolean tryAddFilter(SimpleSelect.Condition condition) {
    int field = findField(condition.column());
    ValueType type = useField(field);
    if (type == null) {
      return false;
    }
    filters.add(new Filter(field, type, condition.comparison(), condition.operandIndex()));
    if (condition.operandIndex() == SimpleSelect.NO_OPERAND) {
      return true;
    }
    operandTypes.add(type);
    boolean isEquality =
        condition.comparison() == Comparison.EQUAL
            || condition.comparison() == Comparison.NOT_EQUAL;
    return isEquality ? type.hasEquality() : type.isOrdered();
  }

  private boolean tryAddSortKey(SimpleSelect.SortKey key) {
    int field = findField(key.column());
    ValueType type = useField(field);
    return type != null
        && type.isOrdered()
        && sortKeys.add(new SortKey(field, type, key.isDescending()));
  }

  private void addAccess(int keyIndex) {
    ScopeKey key = layout.indexedKeys().get(keyIndex);
    List<Filter> otherFilters = new ArrayList<>(filters);
    List<Integer> operandIndexes = new ArrayList<>();
    for (ScopeKey.Column column : key.columns()) {
      Filter equality =
          otherFilters.stream()
              .filter(filter -> filter.field() == column.field())
              .filter(filter -> filter.comparison() == Comparison.EQUAL)
              .findFirst()
              .orElse(null);
      if (equality == null) {
        return;
      }
      otherFilters.remove(equality);
      operandIndexes.add(equality.operandIndex());
    }
    accesses.add(new Access(keyIndex, key, operandIndexes, otherFilters));
  }

  /**
   * Writes the DataRow and CommandComplete messages. Rows whose order is undefined have that of
   * their identity. Returns false if a replica must answer.
   *
   * @param firstOffset that of the first row of {@code entry}
   */
  boolean tryWriteResult(
      CachedTable table,
      Access access,
      Row operands,
      RowBuffer entry,
      int firstOffset,
      RowBuffer output) {
    boolean isStreamed = sortKeys.isEmpty() && limitIndex == SimpleSelect.NO_OPERAND;
    List<Row> heldRows = new ArrayList<>(0);
    int rowCount = 0;
    Row row = table.createRow();
    for (int offset = firstOffset; offset < entry.length; ) {
      offset = row.parse(entry.bytes, offset);
      if (!matches(table, access.otherFilters(), row, operands)) {
        continue;
      } else if (!isStreamed) {
        heldRows.add(row);
        row = table.createRow();
      } else if (!tryWriteRow(table, row, output)) {
        return false;
      }
      rowCount++;
    }
    if (!isStreamed) {
      rowCount = sortAndLimit(table, heldRows, operands);
      for (int index = 0; index < rowCount; index++) {
        if (!tryWriteRow(table, heldRows.get(index), output)) {
          return false;
        }
      }
    }
    int lengthOffset = beginMessage(output, 'C');
    output.addBytes(TAG_PREFIX);
    output.addDecimal(rowCount, 1);
    output.addInteger(0, 1);
    output.setInteger(lengthOffset, output.length - lengthOffset, Integer.BYTES);
    return rowCount >= 0;
  }

  /** Returns the number of rows to return, or -1 if the limit is invalid or separates a tie. */
  private int sortAndLimit(CachedTable table, List<Row> rows, Row operands) {
    rows.sort((left, right) -> compareRows(table, left, right));
    long limit =
        limitIndex == SimpleSelect.NO_OPERAND ? rows.size() : operands.getInteger(limitIndex);
    if (limit >= rows.size()) {
      return rows.size();
    }
    int count = (int) Math.max(limit, 0);
    return count == 0 || compareRows(table, rows.get(count - 1), rows.get(count)) == 0 ? -1 : count;
  }

  private int compareRows(CachedTable table, Row left, Row right) {
    for (SortKey key : sortKeys) {
      int index = table.getIndex(key.field());
      int order = key.type().compare(left, index, right, index);
      if (order != 0) {
        return key.isDescending() ? -Integer.signum(order) : order;
      }
    }
    return 0;
  }

  private static boolean matches(CachedTable table, List<Filter> filters, Row row, Row operands) {
    for (int position = 0; position < filters.size(); position++) {
      Filter filter = filters.get(position);
      int index = table.getIndex(filter.field());
      boolean isNull = row.isNull(index);
      int order =
          isNull || filter.operandIndex() == SimpleSelect.NO_OPERAND
              ? 0
              : filter.type().compare(row, index, operands, filter.operandIndex());
      boolean isTrue =
          switch (filter.comparison()) {
            case IS_NULL -> isNull;
            case IS_NOT_NULL -> !isNull;
            case EQUAL -> !isNull && order == 0;
            case NOT_EQUAL -> order != 0;
            case LESS -> order < 0;
            case LESS_OR_EQUAL -> !isNull && order <= 0;
            case GREATER -> order > 0;
            case GREATER_OR_EQUAL -> !isNull && order >= 0;
          };
      if (!isTrue) {
        return false;
      }
    }
    return true;
  }

  private boolean tryWriteRow(CachedTable table, Row row, RowBuffer output) {
    int messageOffset = beginMessage(output, 'D');
    output.addInteger(outputs.size(), Short.BYTES);
    for (int position = 0; position < outputs.size(); position++) {
      Output column = outputs.get(position);
      int index = table.getIndex(column.field());
      output.addInteger(-1, Integer.BYTES);
      if (row.isNull(index)) {
        continue;
      }
      int valueOffset = output.length;
      if (column.isBinary()) {
        column.type().writeBinary(output, row, index);
      } else if (!TextFormat.tryWrite(output, column.type(), row, index)) {
        return false;
      }
      output.setInteger(valueOffset - Integer.BYTES, output.length - valueOffset, Integer.BYTES);
    }
    output.setInteger(messageOffset, output.length - messageOffset, Integer.BYTES);
    // A statement can repeat a large column many times.
    return output.length <= 4 * RowCache.MAX_ENTRY_BYTES;
  }

  /** Returns the offset of the message's length. */
  private static int beginMessage(RowBuffer output, char type) {
    output.addInteger(type, 1);
    output.addInteger(0, Integer.BYTES);
    return output.length - Integer.BYTES;
  }
}
