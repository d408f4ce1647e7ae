package io.lazyrep.engine.postgres.capture;

import io.lazyrep.core.runtime.Futures;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import io.lazyrep.engine.postgres.apply.IndexMembership;
import io.lazyrep.engine.postgres.apply.IndexMembership.Terms;
import io.lazyrep.engine.postgres.catalog.Catalog;
import io.lazyrep.engine.postgres.catalog.Table;
import io.lazyrep.engine.postgres.catalog.TableKeys.KeyDefinition;
import io.lazyrep.engine.postgres.changes.Changes;
import io.lazyrep.engine.postgres.changes.RowImage;
import io.lazyrep.engine.postgres.changes.Step;
import io.lazyrep.engine.postgres.changes.UpdateSplitter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes one writeset valid both before and after the commits of the running index changes. */
final class GroupMember {
  static final GroupMember NONE = new GroupMember(List.of());

  private final List<Terms> groups;

  private GroupMember(List<Terms> groups) {
    this.groups = groups;
  }

  /** Call it after the transaction's last write. */
  static GroupMember of(List<IndexMembership> memberships, Catalog catalog, long snapshotVersion) {
    return memberships.isEmpty()
        ? NONE
        : new GroupMember(
            memberships.stream()
                .map(membership -> membership.findTerms(snapshotVersion))
                .filter(
                    terms ->
                        terms != null && terms.appliesTo(catalog.findTable(terms.table().oid())))
                .toList());
  }

  /**
   * Returns the schema under which to read the transaction's events. An update that it has captured
   * without its old image can have changed a column of a unique index that has committed since.
   */
  Catalog chooseCatalog(Catalog initial, Catalog current) {
    for (Terms terms : groups) {
      Table table = current.findTable(terms.changedTable().oid());
      if (terms.newKey() != null && table != null && table.hasSameKeys(terms.changedTable())) {
        return initial;
      }
    }
    return current;
  }

  /** Whether {@code table} has exactly the keys that one of the changes has given it. */
  boolean isChangedTable(Table table) {
    return groups.stream().anyMatch(terms -> table.hasSameKeys(terms.changedTable()));
  }

  /** Returns {@code writeset} as a member of the groups of the tables that it accesses. */
  CompletableFuture<Writeset> join(Writeset writeset, CaptureContext context) {
    if (groups.isEmpty()) {
      return CompletableFuture.completedFuture(writeset);
    }
    boolean addsKeys = groups.stream().anyMatch(terms -> terms.newKey() != null);
    boolean needsSteps = addsKeys || writeset.changesSchema();
    if (needsSteps && writeset.changes().length > Changes.MAX_INLINE_BYTES) {
      // Decoding it would block the event loop. It conflicts with the commits instead.
      return CompletableFuture.completedFuture(writeset);
    }
    List<TableAccess> accesses = new ArrayList<>(writeset.tables());
    List<Step> steps =
        new ArrayList<>(needsSteps ? Changes.decode(writeset.changes()).steps() : List.of());
    return Futures.forEachInOrder(
            groups, terms -> joinGroup(terms, writeset.changesSchema(), accesses, steps, context))
        .thenApply(
            joined ->
                new Writeset(
                    writeset.snapshotVersion(),
                    writeset.changesSchema(),
                    writeset.dependsOnSchema(),
                    accesses,
                    writeset.notifications(),
                    addsKeys ? new Changes(steps).encode() : writeset.changes()));
  }

  private CompletableFuture<?> joinGroup(
      Terms terms,
      boolean changesSchema,
      List<TableAccess> accesses,
      List<Step> steps,
      CaptureContext context) {
    TableAccess access =
        accesses.stream()
            .filter(each -> each.table().equals(terms.group().table()))
            .findAny()
            .orElse(null);
    if (access == null
        || (changesSchema
            ? !isCommitOf(terms, steps)
            : access.mode() == TableAccess.Mode.EXCLUSIVE)) {
      return CompletableFuture.completedFuture(null);
    }
    accesses.add(terms.group().toAccess());
    KeyDefinition key = terms.newKey();
    if (access.mode() != TableAccess.Mode.WRITE || (key == null && !mayAddScopeKeys(terms))) {
      return CompletableFuture.completedFuture(null);
    } else if (key == null) {
      accesses.set(accesses.indexOf(access), widenScopes(access, access.exclusiveKeys()));
      return CompletableFuture.completedFuture(null);
    }
    List<byte[]> images = new ArrayList<>();
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index) instanceof Step.Rows rows
          && rows.table().equals(terms.changedTable().name())) {
        images.addAll(rows.updated());
        images.addAll(rows.inserted());
        steps.set(index, UpdateSplitter.splitUpdates(rows));
      }
    }
    return computeKeys(terms.changedTable(), key, images, context)
        .thenAccept(
            keys -> {
              keys.addAll(new LongOpenHashSet(access.exclusiveKeys()));
              accesses.set(accesses.indexOf(access), widenScopes(access, keys.toLongArray()));
            });
  }

  /**
   * A table has a limited number of scope keys, so a dropped index can make room for another key.
   * The terms of one change do not tell its combined effect with a second one.
   */
  private boolean mayAddScopeKeys(Terms terms) {
    return !terms.table().keys().scopeKeys().containsAll(terms.changedTable().keys().scopeKeys())
        || groups.stream().filter(each -> each.table().oid() == terms.table().oid()).count() > 1;
  }

  /** The writeset lacks the scopes of a new scope key, so it must count for the whole table. */
  private static TableAccess widenScopes(TableAccess access, long[] exclusiveKeys) {
    return new TableAccess(
        access.table(),
        access.mode(),
        access.stableSinceVersion(),
        exclusiveKeys,
        access.sharedKeys());
  }

  /** A client could also call {@code commit_index_change} beside other statements. */
  private static boolean isCommitOf(Terms terms, List<Step> steps) {
    String argument = "_index('" + terms.changeId() + "',";
    return steps.stream()
            .noneMatch(
                step ->
                    step instanceof Step.Ddl
                        || step instanceof Step.Rows
                        || step instanceof Step.Truncate)
        && steps.stream()
            .anyMatch(
                step -> step instanceof Step.AgentStatement call && call.sql().contains(argument));
  }

  private static CompletableFuture<LongOpenHashSet> computeKeys(
      Table table, KeyDefinition key, List<byte[]> images, CaptureContext context) {
    IdentityHashMap<byte[], RowImage> records = new IdentityHashMap<>();
    CompletableFuture<Void> derived = CompletableFuture.completedFuture(null);
    if (table.keys().derivation() == null) {
      images.forEach(image -> records.put(image, RowImage.parseBinary(ByteBuffer.wrap(image))));
    } else {
      derived =
          context
              .keyDeriver()
              .deriveKeyRecords(
                  context.applier().getCatalog(), table, images, Step.IndexSettings.NONE, records);
    }
    return derived.thenApply(
        done -> {
          LongOpenHashSet keys = new LongOpenHashSet();
          for (RowImage record : records.values()) {
            KeyHasher.hashKey(key, record).ifPresent(keys::add);
          }
          return keys;
        });
  }
}
