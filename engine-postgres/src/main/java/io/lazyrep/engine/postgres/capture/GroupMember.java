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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    boolean changesSteps =
        groups.stream()
            .anyMatch(
                terms ->
                    terms.newKey() != null
                        || !terms.buildSettings().equals(Step.IndexSettings.NONE));
    boolean needsSteps = changesSteps || writeset.changesSchema();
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
                    changesSteps ? new Changes(steps).encode() : writeset.changes()));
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
    if (access.mode() != TableAccess.Mode.WRITE) {
      return CompletableFuture.completedFuture(null);
    }
    Map<Step.IndexSettings, List<byte[]>> imagesBySettings = adaptSteps(terms, steps);
    KeyDefinition key = terms.newKey();
    if (key == null) {
      if (mayAddScopeKeys(terms)) {
        accesses.set(accesses.indexOf(access), widenScopes(access, access.exclusiveKeys()));
      }
      return CompletableFuture.completedFuture(null);
    }
    return computeKeys(terms.changedTable(), key, imagesBySettings, context)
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

  /**
   * Makes the table's steps valid for the new index, and returns their new images by the settings
   * of their index entries.
   */
  private static Map<Step.IndexSettings, List<byte[]>> adaptSteps(Terms terms, List<Step> steps) {
    Map<Step.IndexSettings, List<byte[]>> imagesBySettings = new LinkedHashMap<>();
    List<Step> originalSteps = List.copyOf(steps);
    steps.clear();
    Step.IndexSettings settings = Step.IndexSettings.NONE;
    for (Step step : originalSteps) {
      if (step instanceof Step.Rows rows && rows.table().equals(terms.changedTable().name())) {
        boolean hasOwnSettings = !settings.equals(Step.IndexSettings.NONE);
        List<byte[]> images =
            imagesBySettings.computeIfAbsent(
                hasOwnSettings ? settings : terms.buildSettings(), absent -> new ArrayList<>());
        images.addAll(rows.updated());
        images.addAll(rows.inserted());
        Step split = terms.newKey() == null ? rows : UpdateSplitter.splitUpdates(rows);
        steps.addAll(hasOwnSettings ? List.of(split) : terms.buildSettings().wrapRows(split));
      } else {
        settings = step instanceof Step.IndexSettings next ? next : settings;
        steps.add(step);
      }
    }
    return imagesBySettings;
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
      Table table,
      KeyDefinition key,
      Map<Step.IndexSettings, List<byte[]>> imagesBySettings,
      CaptureContext context) {
    IdentityHashMap<byte[], RowImage> records = new IdentityHashMap<>();
    CompletableFuture<Void> derived = CompletableFuture.completedFuture(null);
    if (table.keys().derivation() == null) {
      imagesBySettings.values().stream()
          .flatMap(List::stream)
          .forEach(image -> records.put(image, RowImage.parseBinary(ByteBuffer.wrap(image))));
    } else {
      derived =
          Futures.forEachInOrder(
              List.copyOf(imagesBySettings.entrySet()),
              images ->
                  context
                      .keyDeriver()
                      .deriveKeyRecords(
                          context.applier().getCatalog(),
                          table,
                          images.getValue(),
                          images.getKey(),
                          records));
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
