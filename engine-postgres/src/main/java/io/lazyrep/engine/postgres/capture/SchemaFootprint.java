package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.RelationSummary;
import io.lazyrep.engine.postgres.catalog.TableName;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.sql.SqlLexer;
import io.lazyrep.sql.Token;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names that a confined schema change changes and uses. Replicas run its text after other
 * changes than its origin has seen, so it uses every name that this text can look up, whether the
 * lookup has found a relation or not.
 */
final class SchemaFootprint {
  /** The server truncates a longer name, and the name of an array type has one more byte. */
  private static final int MAX_EXACT_NAME_BYTES = 61;

  /** A generated name has a number if others were taken, which a concurrent change can free. */
  private static final Pattern NUMBERED_NAME =
      Pattern.compile("_(pkey|key|idx|seq|excl|fkey|check|not_null)\\d+$");

  /** Separates the names in the input of an array, a row or a function signature. */
  private static final Pattern NAME_SEPARATOR = Pattern.compile("[,(){}]");

  private final Catalog catalog;

  /** The search path, and the schemas of the changed relations and of each statement's target. */
  private final Set<String> lookupSchemas;

  private final Set<Long> changedNames = new HashSet<>();
  private final Set<Long> affectedNames = new HashSet<>(0);
  private final Set<Long> usedNames = new HashSet<>();
  private boolean dependsOnAllNames;
  private long namesHashDifference;

  private SchemaFootprint(Catalog catalog, List<String> searchPath) {
    this.catalog = catalog;
    lookupSchemas = new HashSet<>(searchPath);
  }

  /** Returns null unless the change is confined. {@code catalog} is the schema before it. */
  static @Nullable SchemaFootprint find(
      Catalog catalog, List<CaptureEvent> events, List<Step> steps) {
    Optional<CaptureEvent> searchPath =
        events.stream().filter(event -> event.kind() == CaptureEvent.SEARCH_PATH).findAny();
    if (searchPath.isEmpty()) {
      return null;
    }
    SchemaFootprint footprint = new SchemaFootprint(catalog, searchPath.get().listTexts());
    for (CaptureEvent event : events) {
      if (event.kind() == CaptureEvent.CHANGED_RELATION) {
        footprint.addChangedRelation(event);
      } else if (event.kind() == CaptureEvent.USED_RELATION) {
        Optional.ofNullable(catalog.findName(event.relationOid()))
            .ifPresent(name -> footprint.usedNames.add(Definitions.hashName(name.toString())));
      }
    }
    for (Step step : steps) {
      if (step instanceof Step.Ddl ddl) {
        footprint.addStatement(SqlLexer.tokenize(ddl.sql()));
      } else if (step instanceof Step.AgentStatement statement) {
        // It can name relations that the transaction has not locked, but only in literals.
        footprint.addStatement(
            SqlLexer.tokenize(statement.sql()).stream()
                .filter(token -> token.type() == Token.Type.STRING)
                .toList());
      }
    }
    return footprint;
  }

  private void addChangedRelation(CaptureEvent event) {
    List<String> oldNames = addSummary(catalog.findSummary(event.relationOid()));
    List<String> newNames = addSummary(event.first() == null ? null : readSummary(event));
    for (String name : oldNames) {
      if (!newNames.contains(name)) {
        changedNames.add(Definitions.hashName(name));
      }
    }
    for (String name : newNames) {
      if (!oldNames.contains(name)) {
        changedNames.add(Definitions.hashName(name));
        dependsOnAllNames |= NUMBERED_NAME.matcher(name).find();
      }
    }
    // The analysis of a statement on a tree depends on all of its members.
    String rootName = catalog.findRootName(event.relationOid());
    if (rootName != null) {
      // A change of a parent locks each member that it affects, and so changes that name too.
      (catalog.findMemberName(event.relationOid()) == null ? changedNames : affectedNames)
          .add(Definitions.hashName(rootName));
    }
  }

  private static RelationSummary readSummary(CaptureEvent event) {
    List<String> fields = event.listTexts();
    return new RelationSummary(
        new TableName(fields.get(1), fields.get(2)),
        fields.subList(3, fields.size()),
        Long.parseLong(fields.get(0)));
  }

  /** Returns the names of {@code summary}. */
  private List<String> addSummary(@Nullable RelationSummary summary) {
    if (summary == null) {
      return List.of();
    }
    namesHashDifference ^= summary.nameHash();
    lookupSchemas.add(summary.name().schema());
    changedNames.add(Definitions.hashName(summary.name().toString()));
    return summary.listNames();
  }

  /** A relation that the transaction creates and drops has no summary to name its schema. */
  private void addTargetSchema(List<Token> tokens) {
    int index = 1;
    while (index < tokens.size() && !tokens.get(index).isSymbol(".")) {
      index++;
    }
    // The name of a database can precede the schema.
    for (; index < tokens.size() && tokens.get(index).isSymbol("."); index += 2) {
      lookupSchemas.add(tokens.get(index - 1).value());
    }
  }

  private void addStatement(List<Token> tokens) {
    addTargetSchema(tokens);
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.isIdentifier()) {
        dependsOnAllNames |=
            token.value().getBytes(StandardCharsets.UTF_8).length > MAX_EXACT_NAME_BYTES
                || token.isWord("uescape")
                // No key stands for the name of a statistics object.
                || (index == 1 && token.isWord("statistics"))
                // It moves indexes and sequences, whose names the text lacks.
                || (token.isWord("schema") && index > 0 && tokens.get(index - 1).isWord("set"))
                || NUMBERED_NAME.matcher(token.value()).find();
        if (index >= 2 && tokens.get(index - 1).isSymbol(".")) {
          usedNames.add(Definitions.hashName(tokens.get(index - 2).value() + token.value()));
        } else {
          addUnqualifiedName(token.value());
        }
      } else if (token.type() == Token.Type.STRING) {
        addLiteral(token.value());
        NAME_SEPARATOR.splitAsStream(token.value()).forEach(this::addLiteral);
      }
    }
  }

  /** A literal of a {@code reg*} type can be a name with a schema, and with a database too. */
  private void addLiteral(String text) {
    addUnqualifiedName(text);
    usedNames.add(Definitions.hashName(text));
    usedNames.add(Definitions.hashName(text.substring(text.indexOf('.') + 1)));
  }

  private void addUnqualifiedName(String name) {
    lookupSchemas.forEach(schema -> usedNames.add(Definitions.hashName(schema + name)));
  }

  /** The XOR of {@code lazyrep_internal.hash_schema_names()} before and after the change. */
  long getNamesHashDifference() {
    return namesHashDifference;
  }

  List<TableAccess> listAccesses(long snapshotVersion) {
    return Definitions.listAccesses(
        changedNames, affectedNames, usedNames, dependsOnAllNames, snapshotVersion);
  }
}
