package io.lazyrep.core.certification.client;

import io.lazyrep.core.certification.message.Barrier;
import io.lazyrep.core.scope.ScopeChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * A leader sends each scope change once per connection, also in an answer that is never delivered
 * because its round was repeated, cancelled or overtaken. This class passes those changes on to the
 * next barrier that is delivered. A change that it loses makes a dispatcher use table versions.
 */
final class ScopeAssembler {
  private static final int MAX_PENDING_ANSWERS = 64;

  private final Deque<Barrier> pending = new ArrayDeque<>();

  void addAnswer(Barrier answer) {
    if (answer.scopes().sinceVersion() < answer.committedVersion()) {
      if (pending.size() == MAX_PENDING_ANSWERS) {
        pending.remove();
      }
      pending.add(answer);
    }
  }

  /** Returns {@code answer} with the scopes of the pending answers that adjoin it without a gap. */
  Barrier completeAnswer(Barrier answer) {
    Deque<Barrier> newestFirst = new ArrayDeque<>();
    while (!pending.isEmpty()
        && pending.element().committedVersion() <= answer.committedVersion()) {
      newestFirst.push(pending.remove());
    }
    ScopeChanges scopes = answer.scopes();
    for (Barrier earlier : newestFirst) {
      if (earlier.scopes().sinceVersion() < scopes.sinceVersion()
          && earlier.committedVersion() >= scopes.sinceVersion()
          && answer.committedVersion() - earlier.scopes().sinceVersion() <= Integer.MAX_VALUE) {
        scopes = joinChanges(earlier.scopes(), scopes);
      }
    }
    return new Barrier(
        answer.committedVersion(),
        answer.schemaVersion(),
        answer.tableVersions(),
        scopes,
        answer.lease(),
        answer.grants());
  }

  private static ScopeChanges joinChanges(ScopeChanges earlier, ScopeChanges later) {
    int offset = earlier.entries().length;
    long[] entries = Arrays.copyOf(earlier.entries(), offset + later.entries().length);
    for (int index = 0; index < later.entries().length; index++) {
      entries[offset + index] =
          ScopeChanges.createEntry(
              later.getScope(index), later.getVersion(index) - earlier.sinceVersion());
    }
    List<ScopeChanges.Rows> rows = new ArrayList<>(earlier.rows());
    rows.addAll(later.rows());
    return new ScopeChanges(earlier.sinceVersion(), entries, rows);
  }
}
