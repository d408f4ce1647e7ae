package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.storage.RowWriter;
import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.engine.h2.types.BinaryFormat;
import io.lazyrep.engine.h2.types.TextOutput;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.h2.engine.SessionLocal;
import org.h2.result.Row;
import org.h2.table.Column;
import org.h2.value.Value;
import org.h2.value.ValueNull;
import org.h2.value.ValueVarchar;
import org.jspecify.annotations.Nullable;

/**
 * {@code COPY FROM STDIN}, whose only parameter is all of its data as bytes, or {@code COPY TO
 * STDOUT}, each of whose rows is one line.
 */
public final class CopyPlan implements Plan {
  private final NameScope scope;
  private final CopyFormat format;
  private final List<Column> columns = new ArrayList<>();
  private @Nullable StoredTable table;
  private @Nullable QueryPlan query;

  public CopyPlan(NameScope scope, List<Token> tokens) {
    this.scope = scope;
    DialectCursor cursor = new DialectCursor(tokens);
    cursor.expect("copy");
    if (cursor.isAt("(")) {
      query = new QueryPlan(scope, cursor.readGroup(), List.of());
      cursor.expect("to", "stdout");
    } else {
      ObjectName name = ObjectName.read(cursor);
      StoredTable target = scope.getTable(name);
      List<String> names =
          cursor.isAt("(")
              ? cursor.readIdentifierList()
              : Arrays.stream(target.getColumns())
                  .filter(column -> !column.isGenerated())
                  .map(Column::getName)
                  .toList();
      if (cursor.accept("to", "stdout")) {
        String items =
            names.stream().map(SqlText::quoteIdentifier).collect(Collectors.joining(", "));
        query =
            new QueryPlan(
                scope, SqlLexer.tokenize("SELECT " + items + " FROM " + name.toSql()), List.of());
      } else {
        cursor.expect("from", "stdin");
        table = target;
        names.forEach(column -> columns.add(target.getColumn(column)));
      }
    }
    format = CopyFormat.read(cursor);
  }

  public boolean isInput() {
    return query == null;
  }

  public int getColumnCount() {
    return query == null
        ? columns.size()
        : Objects.requireNonNull(query.getSignature().columns()).size();
  }

  @Override
  public Signature getSignature() {
    return Signature.NONE;
  }

  @Override
  public @Nullable String getWriteCommand() {
    return query == null ? "COPY FROM" : query.getWriteCommand();
  }

  @Override
  public Result execute(Workspace workspace, List<Value> parameters) {
    return query == null
        ? insertRows(workspace, Objects.requireNonNull(table), parameters.get(0).getBytesNoCopy())
        : exportRows(workspace, query);
  }

  private Result insertRows(Workspace workspace, StoredTable target, byte[] data) {
    SessionLocal session = scope.session();
    RowWriter writer = workspace.beginStatement(session, Workspace.RowLockMode.NONE);
    format.parseLines(
        BinaryFormat.decodeText(data),
        fields -> {
          if (fields.size() != columns.size()) {
            throw new SqlErrorException(
                "22P04",
                "a line of COPY data has " + fields.size() + " fields, expected " + columns.size());
          }
          Row row = target.getTemplateRow();
          for (int i = 0; i < fields.size(); i++) {
            String field = fields.get(i);
            row.setValue(
                columns.get(i).getColumnId(),
                field == null ? ValueNull.INSTANCE : ValueVarchar.get(field));
          }
          target.insertRow(session, row);
        });
    return Result.ofTag("COPY " + writer.finishStatement());
  }

  /** Lines are formatted as they are sent. */
  private Result exportRows(Workspace workspace, QueryPlan source) {
    List<Value[]> rows = source.execute(workspace, List.of()).rows();
    List<ResultColumn> resultColumns = Objects.requireNonNull(source.getSignature().columns());
    int headerCount = format.hasHeader() ? 1 : 0;
    List<Value[]> lines =
        new AbstractList<>() {
          @Override
          public Value[] get(int index) {
            List<@Nullable String> fields = new ArrayList<>();
            for (ResultColumn column : resultColumns) {
              fields.add(
                  index < headerCount
                      ? column.name()
                      : formatField(rows.get(index - headerCount)[fields.size()], column));
            }
            return new Value[] {ValueVarchar.get(format.formatLine(fields))};
          }

          @Override
          public int size() {
            return rows.size() + headerCount;
          }
        };
    return new Result("COPY " + rows.size(), lines);
  }

  private @Nullable String formatField(Value value, ResultColumn column) {
    return value instanceof ValueNull
        ? null
        : TextOutput.formatValue(value, column.type(), scope::zone) + column.getPadding(value);
  }
}
