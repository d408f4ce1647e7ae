package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.engine.h2.storage.Catalog;
import io.lazyrep.engine.h2.storage.SchemaDefinition;
import io.lazyrep.engine.h2.storage.SchemaMigration;
import io.lazyrep.engine.h2.storage.ScratchDatabase;
import io.lazyrep.engine.h2.storage.Workspace;
import io.lazyrep.engine.h2.types.Refusals;
import io.lazyrep.sql.SqlLexer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.h2.engine.SessionLocal;
import org.h2.schema.Schema;
import org.h2.table.Column;
import org.h2.table.Table;
import org.h2.table.TableView;
import org.h2.util.HasSQL;
import org.h2.value.ValueVarchar;

/**
 * One step of a DDL statement. It is tried on a private H2 database without rows, because H2's DDL
 * cannot be rolled back, and only the resulting schema enters the transaction.
 */
final class SchemaEdit {
  private final NameScope scope;
  private final SessionLocal session;
  private final List<SchemaDefinition.Sequence> sequences;
  private SchemaMigration.Renames renames = SchemaMigration.Renames.NONE;
  private List<String> retainedDefaults = List.of();

  SchemaEdit(NameScope scope) {
    this.scope = scope;
    session = ScratchDatabase.open(scope.catalog().getDefinition());
    scope.configureSession(session);
    sequences = new ArrayList<>(scope.catalog().getDefinition().sequences());
  }

  NameScope getScope() {
    return scope;
  }

  void executeStatement(String sql) {
    ScratchDatabase.executeStatement(session, sql);
  }

  /** Refuses the query {@code sql} if H2 would evaluate it differently once it is stored. */
  void checkStoredQuery(String sql) {
    new ExpressionAdapter(session).prepareStatement(sql, false);
  }

  /** Returns the name that PostgreSQL would generate from {@code parts}, which is unused. */
  String generateName(String schema, List<String> parts, String suffix) {
    Schema h2Schema = session.getDatabase().getSchema(schema);
    for (int number = 0; ; number++) {
      String name = String.join("_", parts) + "_" + suffix + (number == 0 ? "" : number);
      String sqlName = new ObjectName(schema, name).toSql();
      if (h2Schema.findConstraint(session, name) == null
          && h2Schema.findIndex(session, name) == null
          && sequences.stream().noneMatch(sequence -> sequence.name().equals(sqlName))) {
        return name;
      }
    }
  }

  /** Returns the column as this edit has left it. {@code table} must be qualified. */
  Column getColumn(ObjectName table, String name) {
    return session
        .getDatabase()
        .getSchema(table.schema())
        .getTableOrView(session, table.name())
        .getColumn(name);
  }

  List<SchemaDefinition.Sequence> getSequences() {
    return sequences;
  }

  /**
   * Keeps the owned sequences that the expressions {@code defaults} use, even if no column does.
   */
  void retainSequencesOf(List<String> defaults) {
    retainedDefaults = defaults;
  }

  /** Completes {@code DROP SCHEMA}, because H2 knows neither the sequences nor their dependents. */
  void dropSequencesWithoutSchema(boolean cascades) {
    for (SchemaDefinition.Sequence sequence : List.copyOf(sequences)) {
      String schema = ObjectName.parse(sequence.name()).schema();
      if (session.getDatabase().findSchema(schema) != null) {
        continue;
      } else if (!cascades) {
        throw new SqlErrorException(
            "2BP01", "cannot drop schema " + schema + " because other objects depend on it");
      }
      dropDependentDefaults(sequence);
      // The first argument of nextval, currval or setval.
      String argument = "val\"(" + formatNameLiteral(sequence);
      if (ScratchDatabase.exportStatements(session).stream()
          .anyMatch(statement -> statement.contains(argument))) {
        throw Refusals.create(
            "dropping sequence " + sequence.name() + " while an object of another schema uses it",
            "Drop that object first.");
      }
      sequences.remove(sequence);
    }
  }

  private void dropDependentDefaults(SchemaDefinition.Sequence sequence) {
    String call = "nextval\"(" + formatNameLiteral(sequence) + ")";
    for (Table table : session.getDatabase().getAllTablesAndViews()) {
      for (Column column : table.getColumns()) {
        if (column.getDefaultSQL() != null && column.getDefaultSQL().contains(call)) {
          executeStatement(
              "ALTER TABLE %s ALTER COLUMN %s DROP DEFAULT"
                  .formatted(
                      table.getSQL(HasSQL.DEFAULT_SQL_FLAGS),
                      column.getSQL(HasSQL.DEFAULT_SQL_FLAGS)));
        }
      }
    }
  }

  void setRenames(SchemaMigration.Renames newRenames) {
    renames = newRenames;
  }

  /** Moves {@code workspace} to the edited schema, and returns the scope of that schema. */
  NameScope applyTo(Workspace workspace, Consumer<NameScope> scopeListener) {
    List<String> statements = ScratchDatabase.exportStatements(session);
    sequences.removeIf(
        sequence ->
            sequence.isOwned()
                && !isReferenced(sequence, statements)
                && !isReferenced(sequence, retainedDefaults));
    SchemaDefinition definition = new SchemaDefinition(statements, List.copyOf(sequences));
    if (definition.equals(scope.catalog().getDefinition())) {
      return scope;
    }
    SchemaRules.checkForeignKeyTypes(scope.session().getDatabase(), session.getDatabase());
    // Every applier builds its catalog from the same definition, so it cannot fail there.
    Catalog catalog = new Catalog(definition);
    SessionLocal newSession = catalog.createSession();
    for (Table table : newSession.getDatabase().getAllTablesAndViews()) {
      if (table instanceof TableView view && view.isInvalid()) {
        throw Refusals.create(
            "this change while view "
                + view.getSQL(HasSQL.TRACE_SQL_FLAGS)
                + " depends on the table",
            "Drop the view first.");
      }
    }
    List<String> searchPath =
        scope.searchPath().stream()
            .filter(name -> newSession.getDatabase().findSchema(name) != null)
            .toList();
    NameScope newScope =
        new NameScope(
            catalog, newSession, scope.database(), scope.user(), searchPath, scope.zone());
    newScope.configureSession(newSession);
    for (Table table : newSession.getDatabase().getAllTablesAndViews()) {
      if (table instanceof TableView view) {
        WithQueries.checkClauses(newScope, SqlLexer.tokenize(view.getQuerySQL()));
      }
    }
    scopeListener.accept(newScope);
    new SchemaMigration(workspace, catalog, newSession, renames).migrateWorkspace();
    return newScope;
  }

  static boolean isReferenced(SchemaDefinition.Sequence sequence, List<String> statements) {
    String literal = formatNameLiteral(sequence);
    return statements.stream().anyMatch(statement -> statement.contains(literal));
  }

  private static String formatNameLiteral(SchemaDefinition.Sequence sequence) {
    return ValueVarchar.get(sequence.name()).getSQL(HasSQL.DEFAULT_SQL_FLAGS);
  }
}
