package io.lazyrep.engine.postgres.catalog;

import io.lazyrep.core.scope.ScopeKey;
import io.lazyrep.core.scope.TableLayout;
import io.lazyrep.engine.postgres.catalog.CatalogRows.Attribute;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which tables a dispatcher can keep current from their row images. */
public final class TableLayouts {
  /** Types from this id on can have other ids on other replicas. */
  private static final long FIRST_UNSTABLE_OID = 10_000;

  private TableLayouts() {}

  /** Returns null unless the relation {@code oid} qualifies. The caller checks row security. */
  public static @Nullable TableLayout findLayout(Catalog catalog, long oid) {
    Table table = catalog.findTable(oid);
    CatalogRows rows = catalog.relations.get(oid);
    if (table == null
        || rows == null
        || !rows.relation().kind().equals("r")
        || rows.relation().hasRules()
        || catalog.isTreeMember(oid)
        || table.needsOwnerRights()
        || table.identity().isEmpty()) {
      return null;
    }
    List<Attribute> attributes = rows.attributes();
    List<ScopeKey> indexedKeys =
        table.keys().scopeKeys().stream()
            .filter(
                key -> {
                  long number = attributes.get(key.columns().get(0).field()).number();
                  return rows.relation().leadingNumbers().contains(number);
                })
            .toList();
    return new TableLayout(
        table.name().schema(),
        table.name().name(),
        attributes.stream().map(TableLayouts::createColumn).toList(),
        Arrays.stream(table.identityFields()).boxed().toList(),
        indexedKeys);
  }

  private static TableLayout.Column createColumn(Attribute attribute) {
    boolean isOpaque =
        attribute.isGenerated()
            || attribute.isVirtual()
            || !attribute.isDeterministic()
            || attribute.typeOid() >= FIRST_UNSTABLE_OID;
    return new TableLayout.Column(
        attribute.name(), isOpaque ? TableLayout.OPAQUE_TYPE : (int) attribute.typeOid());
  }
}
