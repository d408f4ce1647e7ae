package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.engine.postgres.catalog.CatalogRows.Relation;
import io.lazyrep.engine.postgres.connection.OidArrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The relations that a schema change has created, altered or dropped. */
public final class RelationChanges {
  private final Set<Long> oids;
  private final List<Relation> oldRelations;
  private final List<Relation> newRelations;

  public RelationChanges(Catalog before, Catalog after) {
    oids = before.listChangedRelations(after);
    oldRelations = listRelations(before);
    newRelations = listRelations(after);
  }

  private List<Relation> listRelations(Catalog catalog) {
    return oids.stream()
        .map(oid -> catalog.relations.get(oid.longValue()))
        .filter(Objects::nonNull)
        .map(CatalogRows::relation)
        .toList();
  }

  public Set<Long> getOids() {
    return oids;
  }

  /** Returns the OIDs as a parameter of the type {@code oid[]}. */
  public String formatOids() {
    return OidArrays.format(oids);
  }

  /** Returns the row types and array types that no longer exist. */
  public List<Long> listDroppedTypes() {
    Set<Long> remaining = Set.copyOf(listTypes());
    return streamTypes(oldRelations).filter(oid -> !remaining.contains(oid)).toList();
  }

  /** Returns the row types and array types of the relations that exist. */
  public List<Long> listTypes() {
    return streamTypes(newRelations).toList();
  }

  private static Stream<Long> streamTypes(List<Relation> relations) {
    return relations.stream().flatMap(relation -> relation.typeOids().stream());
  }

  /** Whether a relation has or had a rule, a trigger, a policy or other code of a client. */
  public boolean affectsCode() {
    return streamRelations().anyMatch(Relation::hasCode);
  }

  /** Whether a relation can have, or have had, a {@code tid} column or a deferrable trigger. */
  public boolean affectsAddressesOrDeferrableTriggers() {
    return streamRelations()
        .anyMatch(relation -> relation.hasOtherCode() || relation.hasDeferrableTriggers());
  }

  /** Returns the unqualified names of the relations, before and after the change. */
  public List<String> listNames() {
    return streamRelations().map(relation -> relation.name().name()).toList();
  }

  /** Returns the unqualified names of the sequences before the change, by OID. */
  public Map<Long, String> listOldSequences() {
    return collectSequences(oldRelations);
  }

  /** Returns the unqualified names of the sequences after the change, by OID. */
  public Map<Long, String> listNewSequences() {
    return collectSequences(newRelations);
  }

  private static Map<Long, String> collectSequences(List<Relation> relations) {
    return relations.stream()
        .filter(relation -> relation.kind().equals("S"))
        .collect(Collectors.toMap(Relation::oid, relation -> relation.name().name()));
  }

  private Stream<Relation> streamRelations() {
    return Stream.concat(oldRelations.stream(), newRelations.stream());
  }
}
