package io.lazyrep.engine.h2.storage;

import io.lazyrep.core.SqlErrorException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.h2.constraint.Constraint;
import org.h2.constraint.ConstraintCheck;
import org.h2.engine.SessionLocal;
import org.h2.result.Row;
import org.h2.table.Column;
import org.h2.value.TypeInfo;
import org.h2.value.Value;
import org.h2.value.ValueNull;

/**
 * Moves a workspace to a new schema, and validates its rows against it.
 *
 * <p>A table whose columns or key change is logged as a truncation and as insertions of the
 * converted rows. So the applier evaluates no expression, and checks no constraint. Every table
 * that is rewritten or validated is locked, so it is unchanged when the writeset is applied.
 */
public final class SchemaMigration {
  /**
   * The former names of what a statement renamed.
   *
   * @param tables maps the quoted, qualified name of a table to its former one
   * @param columns maps a column name of a rewritten table to its former one
   */
  public record Renames(UnaryOperator<String> tables, UnaryOperator<String> columns) {
    public static final Renames NONE =
        new Renames(UnaryOperator.identity(), UnaryOperator.identity());
  }

  private record Rewrite(StoredTable oldTable, TableData oldData, StoredTable newTable) {}

  private final Workspace workspace;
  private final Catalog oldCatalog;
  private final Catalog newCatalog;
  private final SessionLocal session;
  private final Renames renames;

  /** {@code session} belongs to {@code newCatalog}. */
  public SchemaMigration(
      Workspace workspace, Catalog newCatalog, SessionLocal session, Renames renames) {
    this.workspace = workspace;
    this.oldCatalog = workspace.getCatalog();
    this.newCatalog = newCatalog;
    this.session = session;
    this.renames = renames;
  }

  public void migrateWorkspace() {
    List<Rewrite> rewrites = new ArrayList<>();
    Map<StoredTable, StoredTable> oldByKeptTable = new LinkedHashMap<>();
    for (StoredTable table : newCatalog.getTables()) {
      String sqlName = table.getLayout().sqlName();
      StoredTable oldTable = oldCatalog.findTable(renames.tables().apply(sqlName));
      if (oldTable == null) {
        continue;
      }
      if (oldTable.getLayout().sqlName().equals(sqlName)
          && oldTable.getLayout().hasSameRows(table.getLayout())) {
        oldByKeptTable.put(table, oldTable);
      } else {
        rewrites.add(new Rewrite(oldTable, workspace.getLatestData(oldTable), table));
      }
    }
    rewrites.forEach(rewrite -> workspace.truncateTable(rewrite.oldTable()));
    workspace.replaceCatalog(newCatalog);
    RowWriter writer = workspace.beginStatement(session, Workspace.RowLockMode.NONE);
    rewrites.forEach(this::rewriteRows);
    writer.finishStatement();
    workspace.beginStatement(session, Workspace.RowLockMode.NONE);
    oldByKeptTable.forEach((table, oldTable) -> validateNewConstraints(table, oldTable, writer));
  }

  private void rewriteRows(Rewrite rewrite) {
    StoredTable table = rewrite.newTable();
    Column[] sources =
        Arrays.stream(table.getColumns())
            .map(
                column ->
                    column.isGenerated()
                        ? null
                        : rewrite.oldTable().findColumn(renames.columns().apply(column.getName())))
            .toArray(Column[]::new);
    rewrite
        .oldData()
        .forEachRow(
            oldRow -> {
              Row row = table.getTemplateRow();
              for (int i = 0; i < sources.length; i++) {
                if (sources[i] != null) {
                  row.setValue(i, oldRow[sources[i].getColumnId()]);
                }
              }
              table.insertRow(session, row);
            });
  }

  private void validateNewConstraints(StoredTable table, StoredTable oldTable, RowWriter writer) {
    List<Consumer<Value[]>> checks = new ArrayList<>();
    for (Column column : table.getColumns()) {
      if (!column.isNullable() && oldTable.getColumn(column.getColumnId()).isNullable()) {
        checks.add(row -> checkNotNull(column, row));
      }
    }
    for (TableLayout.UniqueKey key : table.getLayout().uniqueKeys()) {
      if (oldTable.getLayout().uniqueKeys().stream()
          .noneMatch(oldKey -> Arrays.equals(oldKey.columns(), key.columns()))) {
        checks.add(row -> writer.checkUniqueKey(table, key, row, 1));
      }
    }
    ForeignKeyEnforcer enforcer = new ForeignKeyEnforcer(workspace, writer, session);
    for (ForeignKey key : table.getOutgoingKeys()) {
      if (oldTable.getOutgoingKeys().stream()
          .noneMatch(
              oldKey ->
                  oldKey.name().equals(key.name())
                      && listParentTypes(oldKey).equals(listParentTypes(key)))) {
        workspace.lockTable(key.parent());
        checks.add(
            row -> {
              if (!Rows.hasNull(row, key.childColumns())) {
                enforcer.checkReference(key, row);
              }
            });
      }
    }
    Set<String> oldConstraints = new HashSet<>();
    oldTable.getConstraints().forEach(constraint -> oldConstraints.add(constraint.getName()));
    for (Constraint constraint : table.getConstraints()) {
      if (constraint instanceof ConstraintCheck && !oldConstraints.contains(constraint.getName())) {
        checks.add(row -> constraint.checkRow(session, table, null, table.toH2Row(row)));
      }
    }
    // A concurrent write would list its scopes under the old keys.
    if (!checks.isEmpty() || !table.getScopeKeys().equals(oldTable.getScopeKeys())) {
      workspace.lockTable(table);
      workspace
          .getLatestData(table)
          .forEachRow(
              row -> {
                session.checkCanceled();
                checks.forEach(check -> check.accept(row));
              });
    }
  }

  /** A change of these types can round the parents' values. */
  private static List<TypeInfo> listParentTypes(ForeignKey key) {
    return Arrays.stream(key.parentColumns())
        .mapToObj(columnId -> key.parent().getColumn(columnId).getType())
        .toList();
  }

  private static void checkNotNull(Column column, Value[] row) {
    if (row[column.getColumnId()] instanceof ValueNull) {
      throw new SqlErrorException(
          "23502",
          "column \"%s\" of relation \"%s\" contains null values"
              .formatted(column.getName(), column.getTable().getName()));
    }
  }
}
