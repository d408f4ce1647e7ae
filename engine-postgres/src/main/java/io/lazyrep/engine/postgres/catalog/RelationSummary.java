package io.lazyrep.engine.postgres.catalog;

import java.util.ArrayList;
import java.util.List;

/**
 * The names that a relation occupies in its schema.
 *
 * @param partNames its indexes, and its constraints whose names can be generated
 * @param nameHash its terms in {@code lazyrep_internal.hash_schema_names()}
 */
public record RelationSummary(TableName name, List<String> partNames, long nameHash) {
  /** Returns its own name and those of its parts, as {@code schema.name}. */
  public List<String> listNames() {
    List<String> names = new ArrayList<>(List.of(name.toString()));
    partNames.forEach(part -> names.add(new TableName(name.schema(), part).toString()));
    return names;
  }
}
