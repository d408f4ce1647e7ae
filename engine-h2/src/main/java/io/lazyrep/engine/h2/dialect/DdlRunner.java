package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.storage.SchemaDefinition;
import io.lazyrep.engine.h2.storage.SchemaMigration;
import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.engine.h2.types.PgType;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.engine.h2.types.TypeCategory;
import io.lazyrep.sql.SqlText;
import io.lazyrep.sql.Token;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.h2.result.Row;
import org.h2.table.Column;
import org.h2.table.Table;
import org.h2.table.TableView;
import org.h2.util.StringUtils;
import org.h2.value.Value;
import org.jspecify.annotations.Nullable;

/** Parses and runs one {@code CREATE}, {@code ALTER} or {@code DROP} statement. */
public final class DdlRunner {
  private final Workspace workspace;
  private final Consumer<NameScope> scopeListener;
  private NameScope scope;

  /** {@code scopeListener} is told of each new schema before rows are converted to it. */
  public DdlRunner(NameScope scope, Workspace workspace, Consumer<NameScope> scopeListener) {
    this.scope = scope;
    this.workspace = workspace;
    this.scopeListener = scopeListener;
  }

  /** Returns the command tag. */
  public String runStatement(List<Token> tokens) {
    DialectCursor cursor = new DialectCursor(tokens);
    if (cursor.accept("create", "table")) {
      return createTable(cursor);
    } else if (cursor.accept("create", "index") || cursor.accept("create", "unique", "index")) {
      createIndex(cursor, tokens.get(1).isWord("unique"));
      return "CREATE INDEX";
    } else if (cursor.accept("create", "view")
        || cursor.accept("create", "or", "replace", "view")) {
      createView(cursor, tokens.get(1).isWord("or"));
      return "CREATE VIEW";
    } else if (cursor.accept("create", "sequence")) {
      createSequence(cursor);
      return "CREATE SEQUENCE";
    } else if (cursor.accept("alter", "sequence")) {
      restartSequence(cursor);
      return "ALTER SEQUENCE";
    } else if (cursor.accept("create", "schema")) {
      String condition = cursor.accept("if", "not", "exists") ? "IF NOT EXISTS " : "";
      String name = cursor.readIdentifier();
      ExpressionTranslator.checkNotSystemName(name);
      cursor.expectEnd();
      executeEdit("CREATE SCHEMA " + condition + SqlText.quoteIdentifier(name));
      return "CREATE SCHEMA";
    } else if (cursor.accept("alter", "table")) {
      alterTable(cursor);
      return "ALTER TABLE";
    }
    for (String kind : List.of("table", "view", "index", "sequence", "schema")) {
      if (cursor.accept("drop", kind)) {
        dropObjects(cursor, kind);
        return "DROP " + kind.toUpperCase(Locale.ROOT);
      }
    }
    throw Refusals.create(
        (cursor.peek(0).value() + " " + cursor.peek(1).value()).toUpperCase(Locale.ROOT));
  }

  private void applyEdit(Consumer<SchemaEdit> step) {
    SchemaEdit edit = new SchemaEdit(scope);
    step.accept(edit);
    scope = edit.applyTo(workspace, scopeListener);
  }

  private void executeEdit(String sql) {
    applyEdit(edit -> edit.executeStatement(sql));
  }

  /** Reads the name of a new relation. Returns null if it exists and the statement allows that. */
  private @Nullable ObjectName readNewName(DialectCursor cursor) {
    boolean allowsExisting = cursor.accept("if", "not", "exists");
    ObjectName name = scope.qualifyNewName(ObjectName.read(cursor));
    return checkNameIsUnused(name, allowsExisting) ? name : null;
  }

  /** Tables, views, sequences and indexes share the names of a schema. */
  private boolean checkNameIsUnused(ObjectName qualifiedName, boolean allowsExisting) {
    boolean isUnused = scope.findRelationName(qualifiedName) == null;
    if (!isUnused && !allowsExisting) {
      throw new SqlErrorException(
          "42P07", "relation \"" + qualifiedName.name() + "\" already exists");
    }
    return isUnused;
  }

  private String createTable(DialectCursor cursor) {
    ObjectName name = readNewName(cursor);
    if (name != null && cursor.accept("as")) {
      return createTableFromQuery(name, cursor.readUntil());
    } else if (name != null) {
      List<Token> content = cursor.readGroup();
      if (cursor.isAt("with", "(", "fillfactor") && cursor.peek(5).isSymbol(")")) {
        cursor.next();
        cursor.readGroup();
      }
      cursor.expectEnd();
      applyEdit(
          edit -> {
            TableElements elements = new TableElements(edit, name);
            DialectCursor.splitAtCommas(content)
                .forEach(element -> elements.readElement(new DialectCursor(element)));
            edit.executeStatement(
                "CREATE TABLE "
                    + name.toSql()
                    + "("
                    + String.join(", ", elements.getColumnDefinitions())
                    + ")");
            elements.addConstraints();
            elements.addForeignKeys(edit);
          });
    }
    return "CREATE TABLE";
  }

  private String createTableFromQuery(ObjectName name, List<Token> tokens) {
    QueryPlan query = new QueryPlan(scope, tokens, List.of());
    List<Value[]> rows = query.execute(workspace, List.of()).rows();
    executeEdit(
        Objects.requireNonNull(query.getSignature().columns()).stream()
            .map(column -> SqlText.quoteIdentifier(column.name()) + " " + column.formatH2Type())
            .collect(Collectors.joining(", ", "CREATE TABLE " + name.toSql() + "(", ")")));
    StoredTable table = scope.getTable(name);
    workspace.beginStatement(scope.session(), Workspace.RowLockMode.NONE);
    for (Value[] values : rows) {
      Row row = Row.get(Arrays.copyOf(values, table.getColumns().length), 0);
      table.insertRow(scope.session(), row);
    }
    return "SELECT " + rows.size();
  }

  private void createIndex(DialectCursor cursor, boolean isUnique) {
    cursor.accept("concurrently");
    boolean allowsExisting = cursor.accept("if", "not", "exists");
    String givenName = cursor.isAt("on") ? null : cursor.readIdentifier();
    cursor.expect("on");
    ObjectName table = getQualifiedName(scope.getTable(ObjectName.read(cursor)));
    cursor.accept("using", "btree");
    List<String> nameParts = new ArrayList<>(List.of(table.name()));
    List<String> keys = new ArrayList<>();
    for (List<Token> item : DialectCursor.splitAtCommas(cursor.readGroup())) {
      DialectCursor key = new DialectCursor(item);
      String column = key.readIdentifier();
      nameParts.add(column);
      key.accept("asc");
      keys.add(SqlText.quoteIdentifier(column) + (key.accept("desc") ? " DESC" : ""));
      if (!key.isAtEnd()) {
        throw Refusals.create("index keys other than a column with ASC or DESC");
      }
    }
    cursor.expectEnd();
    String schema = Objects.requireNonNull(table.schema());
    if (givenName != null
        && !checkNameIsUnused(new ObjectName(schema, givenName), allowsExisting)) {
      return;
    }
    applyEdit(
        edit -> {
          String name = givenName != null ? givenName : edit.generateName(schema, nameParts, "idx");
          edit.executeStatement(
              "CREATE %s INDEX %s ON %s (%s)"
                  .formatted(
                      isUnique ? "UNIQUE" : "",
                      new ObjectName(schema, name).toSql(),
                      table.toSql(),
                      String.join(", ", keys)));
        });
  }

  private void createView(DialectCursor cursor, boolean replaces) {
    ObjectName name = scope.qualifyNewName(ObjectName.read(cursor));
    List<String> columns =
        new ArrayList<>(cursor.isAt("(") ? cursor.readIdentifierList() : List.of());
    cursor.expect("as");
    List<Token> tokens = cursor.readUntil();
    StatementGrammar.checkQuery(scope, tokens);
    ExpressionTranslator translator = ExpressionTranslator.createForDefinition(scope);
    String query = translator.translateSubquery(tokens);
    if (translator.hasSideEffects() || translator.getParameterCount() > 0) {
      throw Refusals.create("locking clauses and parameters in a view");
    }
    new PreparedSql(scope.session(), query, false)
        .describeColumns(tokens).stream()
            .skip(columns.size())
            .forEach(column -> columns.add(column.name()));
    if (replaces && scope.findRelation(name) instanceof TableView view) {
      List<String> oldColumns = Arrays.stream(view.getColumns()).map(Column::getName).toList();
      if (Collections.indexOfSubList(columns, oldColumns) != 0) {
        throw new SqlErrorException("42P16", "cannot drop or rename columns of a view");
      }
    }
    executeEdit(
        "CREATE "
            + (replaces ? "OR REPLACE " : "")
            + "VIEW "
            + name.toSql()
            + TableElements.formatColumns(columns)
            + " AS "
            + query);
  }

  private void createSequence(DialectCursor cursor) {
    ObjectName name = readNewName(cursor);
    if (name != null) {
      scope.session().getDatabase().getSchema(name.schema());
      applyEdit(
          edit ->
              edit.getSequences()
                  .add(SequenceOptions.readSequence(cursor, name, PgType.INT8, false)));
    }
  }

  private void restartSequence(DialectCursor cursor) {
    SchemaDefinition.Sequence old = scope.getSequence(ObjectName.read(cursor));
    cursor.expect("restart");
    cursor.accept("with");
    SchemaDefinition.Sequence restarted = SequenceOptions.restartAt(old, cursor.readInteger());
    cursor.expectEnd();
    applyEdit(edit -> edit.getSequences().set(edit.getSequences().indexOf(old), restarted));
  }

  private void dropObjects(DialectCursor cursor, String kind) {
    cursor.accept("concurrently");
    boolean allowsMissing = cursor.accept("if", "exists");
    List<ObjectName> names = new ArrayList<>();
    do {
      names.add(ObjectName.read(cursor));
    } while (cursor.accept(","));
    boolean cascades = cursor.accept("cascade");
    String behavior = cascades ? " CASCADE" : " RESTRICT";
    cursor.accept("restrict");
    cursor.expectEnd();
    List<String> targets = new ArrayList<>();
    for (ObjectName name : names) {
      ExpressionTranslator.checkNotSystemName(
          Objects.requireNonNullElse(name.schema(), name.name()));
      String target = findDropTarget(name, kind);
      if (target != null) {
        targets.add(target);
      } else if (!allowsMissing) {
        String sqlState =
            kind.equals("index") ? "42704" : kind.equals("schema") ? "3F000" : "42P01";
        throw new SqlErrorException(sqlState, kind + " \"" + name.name() + "\" does not exist");
      }
    }
    if (targets.isEmpty()) {
      return;
    }
    applyEdit(
        edit -> {
          switch (kind) {
            case "table" ->
                edit.executeStatement("DROP TABLE " + String.join(", ", targets) + behavior);
            case "sequence" ->
                edit.getSequences().removeIf(sequence -> targets.contains(sequence.name()));
            case "index" ->
                targets.forEach(target -> edit.executeStatement("DROP INDEX " + target));
            case "view" -> {
              Set<String> pendingViews = new HashSet<>(targets);
              names.forEach(
                  name -> dropView(edit, scope.findRelation(name), pendingViews, behavior));
            }
            default -> {
              targets.forEach(
                  target -> edit.executeStatement("DROP SCHEMA IF EXISTS " + target + behavior));
              edit.dropSequencesWithoutSchema(cascades);
            }
          }
        });
  }

  /** Drops {@code view} if it is in {@code pendingViews}, after those of them that depend on it. */
  private static void dropView(
      SchemaEdit edit, @Nullable Table view, Set<String> pendingViews, String behavior) {
    if (view != null && pendingViews.remove(getQualifiedName(view).toSql())) {
      view.getDependentViews()
          .forEach(dependent -> dropView(edit, dependent, pendingViews, behavior));
      edit.executeStatement("DROP VIEW IF EXISTS " + getQualifiedName(view).toSql() + behavior);
    }
  }

  /** Returns the quoted, qualified name of the object, or null if there is none. */
  private @Nullable String findDropTarget(ObjectName name, String kind) {
    if (kind.equals("schema")) {
      return scope.session().getDatabase().findSchema(name.name()) == null ? null : name.toSql();
    } else if (kind.equals("index")) {
      ObjectName index =
          scope.getCandidateSchemas(name).stream()
              .map(schema -> new ObjectName(schema, name.name()))
              .filter(scope::hasIndex)
              .findFirst()
              .orElse(null);
      if (index != null && scope.hasKeyConstraint(index)) {
        throw new SqlErrorException(
            "2BP01", "cannot drop index " + name.name() + " because its constraint requires it");
      }
      return index == null ? null : index.toSql();
    } else if (kind.equals("sequence")) {
      SchemaDefinition.Sequence sequence = scope.findSequence(name);
      if (sequence != null
          && SchemaEdit.isReferenced(sequence, scope.catalog().getDefinition().statements())) {
        throw Refusals.create(
            "dropping a sequence that a column default uses", "Drop the default first.");
      }
      return sequence == null ? null : sequence.name();
    }
    Table relation = scope.findRelation(name);
    if (relation != null && (relation instanceof StoredTable) != kind.equals("table")) {
      throw new SqlErrorException("42809", "\"" + name.name() + "\" is not a " + kind);
    }
    return relation == null ? null : getQualifiedName(relation).toSql();
  }

  private void alterTable(DialectCursor cursor) {
    boolean allowsMissing = cursor.accept("if", "exists");
    cursor.accept("only");
    ObjectName name = ObjectName.read(cursor);
    if (allowsMissing && scope.findRelation(name) == null) {
      return;
    }
    ObjectName table = getQualifiedName(scope.getTable(name));
    AlterActions actions = new AlterActions(table, cursor.readUntil());
    // Columns are matched by name, so each action is a migration of its own.
    while (actions.hasAction()) {
      applyEdit(edit -> runAlterAction(edit, table, actions));
    }
  }

  private void runAlterAction(SchemaEdit edit, ObjectName table, AlterActions actions) {
    DialectCursor cursor = actions.takeAction();
    TableElements elements = new TableElements(edit, table);
    Consumer<String> alter =
        action -> edit.executeStatement("ALTER TABLE " + table.toSql() + " " + action);
    if (cursor.accept("add")) {
      cursor.accept("column");
      if (cursor.accept("if", "not", "exists")
          && scope.getTable(table).doesColumnExist(cursor.peek(0).value())) {
        cursor.readUntil();
      } else {
        elements.readElement(cursor);
      }
      elements
          .getColumnDefinitions()
          .forEach(definition -> alter.accept("ADD COLUMN " + definition));
    } else if (cursor.accept("drop")) {
      String kind = cursor.accept("constraint") ? "CONSTRAINT " : "COLUMN ";
      cursor.accept("column");
      String condition = cursor.accept("if", "exists") ? "IF EXISTS " : "";
      String name = cursor.readIdentifier();
      boolean cascades = cursor.accept("cascade");
      cursor.accept("restrict");
      if (kind.equals("COLUMN ") && scope.getTable(table).doesColumnExist(name)) {
        SchemaRules.checkDroppable(scope.getTable(table).getColumn(name), cascades);
        actions.prepareColumnDrop(edit, scope.getTable(table).getColumn(name));
      }
      alter.accept(
          "DROP "
              + kind
              + condition
              + SqlText.quoteIdentifier(name)
              + (kind.equals("COLUMN ") ? "" : cascades ? " CASCADE" : " RESTRICT"));
    } else if (cursor.accept("rename", "to")) {
      ObjectName newName =
          scope.qualifyNewName(new ObjectName(table.schema(), cursor.readIdentifier()));
      alter.accept("RENAME TO " + newName.toSql());
      edit.setRenames(
          new SchemaMigration.Renames(
              createRename(formatH2Name(newName), formatH2Name(table)), UnaryOperator.identity()));
    } else if (cursor.accept("rename")) {
      cursor.accept("column");
      String oldName = cursor.readIdentifier();
      cursor.expect("to");
      String newName = cursor.readIdentifier();
      alter.accept(
          "ALTER COLUMN "
              + SqlText.quoteIdentifier(oldName)
              + " RENAME TO "
              + SqlText.quoteIdentifier(newName));
      edit.setRenames(
          new SchemaMigration.Renames(UnaryOperator.identity(), createRename(newName, oldName)));
    } else {
      cursor.expect("alter");
      cursor.accept("column");
      String column = cursor.readIdentifier();
      actions.prepareColumnChange(scope.getTable(table).getColumn(column));
      alter.accept(
          "ALTER COLUMN "
              + SqlText.quoteIdentifier(column)
              + " "
              + readColumnChange(scope.getTable(table).getColumn(column), cursor, elements));
    }
    cursor.expectEnd();
    actions.finishAction(edit, elements);
  }

  private static String readColumnChange(
      Column column, DialectCursor cursor, TableElements elements) {
    if (cursor.accept("type") || cursor.accept("set", "data", "type")) {
      TypeName type = TypeName.read(cursor);
      if (!TypeCategory.isAssignable(column.getType(), type.type())) {
        throw Refusals.create(
            "changing a column to type " + type.type().getSqlName() + " from another category",
            "Add a column and update it.");
      }
      SchemaRules.checkTypeChange(column, type.type());
      return "SET DATA TYPE " + type.h2Name();
    } else if (cursor.accept("set", "default")) {
      SchemaRules.checkAttributeChange(column, "set default");
      return "SET DEFAULT "
          + elements.translateValue(
              column.getName(), PgType.of(column.getType()), cursor.readUntil());
    }
    String action =
        Stream.of("set not null", "drop not null", "drop default")
            .filter(change -> cursor.accept(change.split(" ", -1)))
            .findFirst()
            .orElseThrow(cursor::createRefusal);
    SchemaRules.checkAttributeChange(column, action);
    return action;
  }

  private static UnaryOperator<String> createRename(String newName, String oldName) {
    return name -> name.equals(newName) ? oldName : name;
  }

  /** H2 escapes characters beyond ASCII in the names that it writes. */
  private static String formatH2Name(ObjectName name) {
    return StringUtils.quoteIdentifier(name.schema())
        + "."
        + StringUtils.quoteIdentifier(name.name());
  }

  private static ObjectName getQualifiedName(Table table) {
    return new ObjectName(table.getSchema().getName(), table.getName());
  }
}
