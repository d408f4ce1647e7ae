package io.lazyrep.engine.postgres.analysis;

import io.lazyrep.core.writeset.Definitions;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.TableName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the names whose confined changes can affect a statement with a known table set. */
final class DefinitionDependencies {
  /** The argument of a call in the statement itself can differ within one shape. */
  private static final Pattern OWN_DRAW = Pattern.compile("(?i)nextval|u&");

  private DefinitionDependencies() {}

  /** As {@code Analysis.definitions}. {@code tables} is the table set of {@code tree}. */
  static @Nullable List<Long> listDefinitions(
      String text, QueryTree tree, List<String> tables, Catalog catalog, SafeObjects safeObjects) {
    boolean namesOnlyDefaultSequences =
        tree.objectNameCount == 0
            || (tree.objectNameCount == tree.nextvalOids.size() && !OWN_DRAW.matcher(text).find());
    if (!namesOnlyDefaultSequences || safeObjects.mayReadCatalog(tree)) {
      return null;
    }
    List<Long> oids = new ArrayList<>(tree.relations);
    oids.addAll(tree.nextvalOids);
    oids.addAll(tree.identitySequenceOids);
    Set<Long> names = new HashSet<>();
    for (long oid : oids) {
      TableName name = catalog.findName(oid);
      if (name == null || oid < QueryTree.FIRST_USER_OID) {
        return null;
      }
      names.add(Definitions.hashName(name.toString()));
      // A new relation in an earlier schema would hide it.
      tree.searchPath.forEach(schema -> names.add(Definitions.hashName(schema + name.name())));
    }
    tables.forEach(table -> names.add(Definitions.hashName(table)));
    return List.copyOf(names);
  }
}
