package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.sql.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.h2.table.Column;

/**
 * The actions of one {@code ALTER TABLE} in PostgreSQL's order, and the work that must wait for the
 * last of them.
 */
final class AlterActions {
  private enum Pass {
    DROP,
    CHANGE_TYPE,
    ADD_COLUMN,
    OTHER
  }

  /** Longer than any name that a client can use. */
  private static final String PLACEHOLDER_COLUMN = "placeholder_".repeat(6);

  private final ObjectName table;
  private final Queue<List<Token>> remainingActions = new ArrayDeque<>();
  private final List<TableElements> addedElements = new ArrayList<>();
  private final Map<String, String> oldDefaultsByColumn = new HashMap<>();
  private boolean hasPlaceholder;

  AlterActions(ObjectName qualifiedTable, List<Token> tokens) {
    table = qualifiedTable;
    List<List<Token>> actions = DialectCursor.splitAtCommas(tokens);
    if (actions.size() > 1
        && actions.stream().anyMatch(action -> new DialectCursor(action).isAt("rename"))) {
      throw new SqlErrorException("42601", "RENAME cannot be combined with other actions");
    }
    actions.stream()
        .sorted(Comparator.comparing(AlterActions::getPass))
        .forEachOrdered(remainingActions::add);
  }

  private static Pass getPass(List<Token> action) {
    DialectCursor cursor = new DialectCursor(action);
    if (cursor.accept("add")) {
      return TableElements.isAtConstraint(cursor) ? Pass.OTHER : Pass.ADD_COLUMN;
    } else if (cursor.accept("alter")) {
      cursor.accept("column");
      cursor.readIdentifier();
    }
    if (cursor.isAt("drop")) {
      return Pass.DROP;
    }
    return cursor.isAt("type") || cursor.isAt("set", "data") ? Pass.CHANGE_TYPE : Pass.OTHER;
  }

  boolean hasAction() {
    return !remainingActions.isEmpty();
  }

  DialectCursor takeAction() {
    return new DialectCursor(remainingActions.remove());
  }

  /** H2 has no tables without columns, and a later action may add one. */
  void prepareColumnDrop(SchemaEdit edit, Column column) {
    oldDefaultsByColumn.remove(column.getName());
    if (column.getTable().getColumns().length == 1) {
      edit.executeStatement("ALTER TABLE " + table.toSql() + " ADD " + PLACEHOLDER_COLUMN + " INT");
      hasPlaceholder = true;
    }
  }

  /** A later action may use the sequence of a serial {@code column} that loses its default. */
  void prepareColumnChange(Column column) {
    if (column.getDefaultSQL() != null) {
      oldDefaultsByColumn.putIfAbsent(column.getName(), column.getDefaultSQL());
    }
  }

  /** Foreign keys are added with the last action, because any action may add their unique keys. */
  void finishAction(SchemaEdit edit, TableElements elements) {
    elements.addConstraints();
    addedElements.add(elements);
    if (hasAction()) {
      edit.retainSequencesOf(List.copyOf(oldDefaultsByColumn.values()));
      return;
    }
    if (hasPlaceholder) {
      edit.executeStatement("ALTER TABLE " + table.toSql() + " DROP COLUMN " + PLACEHOLDER_COLUMN);
    }
    addedElements.forEach(added -> added.addForeignKeys(edit));
  }
}
