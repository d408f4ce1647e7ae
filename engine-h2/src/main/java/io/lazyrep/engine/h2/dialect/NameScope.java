package io.lazyrep.engine.h2.dialect;

import io.lazyrep.core.SqlErrorException;
import io.lazyrep.core.execution.TableReference;
import io.lazyrep.engine.h2.storage.Catalog;
import io.lazyrep.engine.h2.storage.SchemaDefinition;
import io.lazyrep.engine.h2.storage.ScratchDatabase;
import io.lazyrep.engine.h2.storage.StoredTable;
import io.lazyrep.engine.h2.types.Refusals;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.h2.constraint.ConstraintUnique;
import org.h2.engine.SessionLocal;
import org.h2.schema.Schema;
import org.h2.table.Table;
import org.h2.util.TimeZoneProvider;
import org.jspecify.annotations.Nullable;

/**
 * Everything besides its text that determines what a statement means.
 *
 * @param session a session on {@code catalog}, which belongs to the calling thread
 * @param searchPath the existing schemas of the session's search path
 */
public record NameScope(
    Catalog catalog,
    SessionLocal session,
    String database,
    String user,
    List<String> searchPath,
    ZoneId zone) {

  /** Gives {@code target} this scope's search path and time zone. */
  public void configureSession(SessionLocal target) {
    String currentSchema =
        searchPath.isEmpty() ? ScratchDatabase.FUNCTION_SCHEMA : searchPath.get(0);
    if (!target.getCurrentSchemaName().equals(currentSchema)) {
      target.setCurrentSchemaName(currentSchema);
    }
    target.setSchemaSearchPath(searchPath.toArray(String[]::new));
    target.setTimeZone(
        zone.getRules().isFixedOffset()
            ? TimeZoneProvider.ofId(zone.getId())
            : new SessionTimeZone(zone));
  }

  /** Qualifies the name of an object that a statement creates. */
  ObjectName qualifyNewName(ObjectName name) {
    if (name.schema() == null && searchPath.isEmpty()) {
      throw new SqlErrorException("3F000", "no schema has been selected to create in");
    }
    String schema = name.schema() == null ? searchPath.get(0) : name.schema();
    ExpressionTranslator.checkNotSystemName(schema);
    ExpressionTranslator.checkNotSystemName(name.name());
    return new ObjectName(schema, name.name());
  }

  /** Returns the qualified names of the relations that {@code reference} can stand for. */
  public List<String> resolveTable(TableReference reference) {
    List<String> schemas = Objects.requireNonNullElse(reference.schemas(), searchPath);
    Stream<String> candidates =
        schemas.isEmpty()
            ? session.getDatabase().getAllSchemas().stream().map(Schema::getName)
            : schemas.stream();
    return candidates
        .filter(schema -> findRelation(new ObjectName(schema, reference.name())) != null)
        .limit(schemas.isEmpty() ? Long.MAX_VALUE : 1)
        .map(schema -> schema + "." + reference.name())
        .toList();
  }

  /** Returns a table or a view. */
  @Nullable Table findRelation(ObjectName name) {
    for (String schemaName : getCandidateSchemas(name)) {
      Schema schema = session.getDatabase().findSchema(schemaName);
      Table table = schema == null ? null : schema.findTableOrView(session, name.name());
      if (table != null) {
        return table;
      }
    }
    return null;
  }

  /**
   * Returns the name of a table, view, index or sequence, qualified if the search path lacks it.
   */
  public @Nullable String findRelationName(ObjectName name) {
    String schema = findRelationSchema(name);
    if (schema == null) {
      return null;
    }
    boolean isVisible = schema.equals(findRelationSchema(new ObjectName(null, name.name())));
    return (isVisible ? "" : DialectCursor.quoteIfNeeded(schema) + ".")
        + DialectCursor.quoteIfNeeded(name.name());
  }

  private @Nullable String findRelationSchema(ObjectName name) {
    return getCandidateSchemas(name).stream()
        .filter(
            schema -> {
              ObjectName qualified = new ObjectName(schema, name.name());
              return findRelation(qualified) != null
                  || findSequence(qualified) != null
                  || hasIndex(qualified);
            })
        .findFirst()
        .orElse(null);
  }

  boolean hasIndex(ObjectName qualifiedName) {
    Schema schema = session.getDatabase().findSchema(qualifiedName.schema());
    return hasKeyConstraint(qualifiedName)
        || (schema != null && schema.findIndex(session, qualifiedName.name()) != null);
  }

  /** PostgreSQL gives the index of such a constraint its name, and H2 does not. */
  boolean hasKeyConstraint(ObjectName qualifiedName) {
    Schema schema = session.getDatabase().findSchema(qualifiedName.schema());
    return schema != null
        && schema.findConstraint(session, qualifiedName.name()) instanceof ConstraintUnique;
  }

  public StoredTable getTable(ObjectName name) {
    Table relation = findRelation(name);
    if (relation == null) {
      throw createMissingRelationError(name);
    } else if (!(relation instanceof StoredTable)) {
      throw Refusals.create("this statement on the view \"" + name.name() + "\"");
    }
    return (StoredTable) relation;
  }

  SchemaDefinition.@Nullable Sequence findSequence(ObjectName name) {
    for (String schema : getCandidateSchemas(name)) {
      String sqlName = new ObjectName(schema, name.name()).toSql();
      for (SchemaDefinition.Sequence sequence : catalog.getDefinition().sequences()) {
        if (sequence.name().equals(sqlName)) {
          return sequence;
        }
      }
    }
    return null;
  }

  public SchemaDefinition.Sequence getSequence(ObjectName name) {
    SchemaDefinition.Sequence sequence = findSequence(name);
    if (sequence == null) {
      throw createMissingRelationError(name);
    }
    return sequence;
  }

  List<String> getCandidateSchemas(ObjectName name) {
    return name.schema() == null ? searchPath : List.of(name.schema());
  }

  static SqlErrorException createMissingRelationError(ObjectName name) {
    return new SqlErrorException("42P01", "relation \"" + name.name() + "\" does not exist");
  }
}
