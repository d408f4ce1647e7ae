package io.lazyrep.dispatcher.rowcache;

import io.lazyrep.core.runtime.InjectedFault;
import io.lazyrep.dispatcher.barrier.TransactionIds;
import io.lazyrep.dispatcher.barrier.VersionVector;
import io.lazyrep.dispatcher.model.LoopContext;
import io.lazyrep.dispatcher.model.ReportedParameters;
import io.lazyrep.dispatcher.routing.ReplicaConnection;
import io.lazyrep.dispatcher.routing.ReplicaPool;
import io.lazyrep.dispatcher.rowcache.ReadTemplate.Plan;
import io.lazyrep.dispatcher.rowcache.RowQuery.Access;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers the reads of one event loop from the {@link RowCache}, and loads the scopes they miss.
 */
public final class RowReader {
  /** A rare statement starts no load, because its columns would enlarge every entry. */
  private static final int MIN_MISS_COUNT = 16;

  /** For all shapes together. */
  private static final int MAX_TEMPLATES = 1024;

  /** The object ids in {@code messages} are those of {@code replicaId}. */
  public record Result(String replicaId, byte[] messages) {}

  private final RowCache cache;
  private final LoopContext loop;
  private final VersionVector versions;
  private final ReplicaPool replicas;
  private final TransactionIds ids;
  private final LoadBudget budget = new LoadBudget();
  private final Deque<ReadTemplate> latestTemplates = new ArrayDeque<>();

  // Each call reuses these.
  private final RowBuffer prefix = new RowBuffer();
  private final RowBuffer entry = new RowBuffer();
  private final RowBuffer output = new RowBuffer();

  public RowReader(
      RowCache cache,
      LoopContext loop,
      VersionVector versions,
      ReplicaPool replicas,
      TransactionIds ids) {
    this.cache = cache;
    this.loop = loop;
    this.versions = versions;
    this.replicas = replicas;
    this.ids = ids;
  }

  public boolean isEnabled() {
    return cache.isEnabled();
  }

  /** Whether {@link #findResult} will probably have a result after the next barrier. */
  public boolean hasRows(RowRead read) {
    ReadTemplate template = findTemplate(read);
    Row operands = template == null ? null : readOperands(template, read);
    return template != null && operands != null && readEntry(template, operands) != null;
  }

  /** Returns the result at a version that is at least that of this loop's last barrier. */
  public @Nullable Result findResult(RowRead read) {
    ReadTemplate template = findTemplate(read);
    if (template == null
        || template.plan == null
        || read.schemaVersion != versions.getSchemaVersion()
        || cache.getAppliedVersion() < versions.getCommittedVersion()) {
      return null;
    }
    Row operands = readOperands(template, read);
    Access access = operands == null ? null : readEntry(template, operands);
    CachedTable table = template.table;
    if (operands == null || access == null || table == null) {
      return null;
    }
    ReplicaConnection replica = replicas.find(template.replicaId);
    if (replica == null || !replica.hasServedSince(template.timeNanos)) {
      read.templates.removeTemplate(template);
      read.template = null;
      return null;
    }
    Plan plan = template.plan;
    output.length = 0;
    output.addBytes(plan.head());
    if (!plan.query().tryWriteResult(table, access, operands, entry, prefix.length, output)) {
      return null;
    }
    output.addBytes(plan.tail());
    budget.recordHit();
    loop.metrics().recordRowCacheHit();
    return new Result(template.replicaId, output.toArray());
  }

  private static @Nullable ReadTemplate findTemplate(RowRead read) {
    if (read.template == null) {
      read.template = read.templates.findTemplate(read);
    }
    return read.template;
  }

  private static @Nullable Row readOperands(ReadTemplate template, RowRead read) {
    if (read.operands != null) {
      return read.operands;
    }
    RowBuffer operandValues = new RowBuffer();
    Plan plan = template.plan;
    if (plan == null
        || !plan.operands().tryRead(read.select.operands(), read.arguments, operandValues)) {
      return null;
    }
    Row operands = new Row(plan.operands().getCount());
    operands.parse(operandValues.bytes, 0);
    read.operands = operands;
    return operands;
  }

  /** Fills {@link #prefix} and {@link #entry} for the first scope that has all rows of the read. */
  private @Nullable Access readEntry(ReadTemplate template, Row operands) {
    Plan plan = template.plan;
    if (plan == null) {
      return null;
    }
    if (template.table == null || template.table.isDropped) {
      template.table = cache.findTable(plan.query().layout, plan.query().fields);
    }
    CachedTable table = template.table;
    for (Access access : plan.query().accesses) {
      if (table != null
          && table.hasLoadedKey(access.keyIndex())
          && cache.tryRead(table, access.writePrefix(operands, prefix), prefix, entry)) {
        return access;
      }
    }
    return null;
  }

  /**
   * Learns from a read that {@code replicaId} has answered with {@code messages}, under the schema
   * of the read's barrier.
   */
  public void recordMiss(
      RowRead read, String replicaId, byte[] messages, ReportedParameters parameters) {
    if (read.schemaVersion != versions.getSchemaVersion()) {
      return;
    }
    ReadTemplate template = findTemplate(read);
    if (template == null) {
      if (read.templates.recordExecution() && ReadTemplate.isSmall(read, messages)) {
        addTemplate(
            new ReadTemplate(read, parameters, messages, replicaId, loop.getNanoTime()),
            read.schemaVersion);
      }
    } else if (template.missCount < MIN_MISS_COUNT) {
      template.missCount++;
    } else if (template.plan != null && !template.isLoadRefused) {
      considerLoad(template, template.plan.query(), read);
    }
  }

  private void addTemplate(ReadTemplate template, long schemaVersion) {
    if (latestTemplates.size() == MAX_TEMPLATES) {
      ReadTemplate oldest = latestTemplates.removeFirst();
      oldest.owner.removeTemplate(oldest);
    }
    latestTemplates.addLast(template);
    template.owner.addTemplate(template, schemaVersion);
  }

  private void considerLoad(ReadTemplate template, RowQuery query, RowRead read) {
    Row operands = readOperands(template, read);
    if (operands == null) {
      return;
    }
    // Only the longest key costs a replica about as much as the read itself.
    Access access = query.accesses.get(query.accesses.size() - 1);
    int scope = access.writePrefix(operands, prefix);
    boolean isAdmitted =
        cache.recordMiss(scope)
            ? budget.recordRepeatedMiss()
            : budget.hasSurplus() && !cache.isFull(scope);
    if (!isAdmitted) {
      return;
    }
    if (template.table == null || template.table.isDropped) {
      template.table = cache.openTable(query.layout, query.fields, read.schemaVersion);
    }
    CachedTable table = template.table;
    RowCache.PendingLoad pending = table == null ? null : cache.registerLoad(table, scope);
    if (table == null || pending == null) {
      return;
    }
    RowBuffer missedPrefix = new RowBuffer();
    missedPrefix.addBytes(prefix.bytes, 0, prefix.length);
    List<ScopeLoad.Target> targets = new ArrayList<>();
    targets.add(new ScopeLoad.Target(pending, missedPrefix));
    if (!template.hasLargeScopes && !cache.isFull(scope)) {
      for (AdjacentScopes.Scope adjacent :
          AdjacentScopes.listScopes(access.key(), prefix, cache::hasMissed)) {
        RowCache.PendingLoad adjacentPending = cache.registerLoad(table, adjacent.hash());
        if (adjacentPending != null) {
          targets.add(new ScopeLoad.Target(adjacentPending, adjacent.prefix()));
        }
      }
    }
    long requiredVersion = Math.max(read.schemaVersion, computeLoadVersion(table, targets));
    ReplicaConnection replica = replicas.choose(requiredVersion, null);
    if (replica == null) {
      targets.forEach(target -> cache.cancelLoad(target.pending()));
      return;
    }
    new ScopeLoad(cache, loop, budget, template, table, targets, replica)
        .start(ids.createSessionId(0), read.state, requiredVersion);
  }

  /** Returns a version with every change that the registered {@code targets} will not collect. */
  private long computeLoadVersion(CachedTable table, List<ScopeLoad.Target> targets) {
    // This loop may not have merged the last barrier that the cache has applied.
    long applyingVersion = cache.getApplyingVersion();
    if (applyingVersion > versions.getCommittedVersion()) {
      return applyingVersion;
    }
    String tableName = table.layout.getQualifiedName();
    long version = 0;
    for (ScopeLoad.Target target : targets) {
      version = Math.max(version, versions.getScopeVersion(tableName, target.pending().scope));
      if (InjectedFault.SKIP_ADJACENT_SCOPE_VERSIONS.isEnabled()) {
        break;
      }
    }
    return version;
  }
}
