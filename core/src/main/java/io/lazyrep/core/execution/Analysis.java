package io.lazyrep.core.execution;

import io.lazyrep.core.scope.ScopeKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a statement can touch, at one schema version and for one role and search path.
 *
 * @param tables every table that it can read or write, named as in {@code TableAccess}; null if
 *     unknown, which includes statements that the engine cannot parse
 * @param isPlainRead whether it cannot write, lock or change session state
 * @param isDeterministic whether it is a plain read whose result depends only on its text, its
 *     parameters, the session's state and the rows of {@code tables}
 * @param isGroupable whether it is known not to observe its transaction, such as the start time or
 *     the id, so that it can share one with other autocommit statements
 * @param scopeKeys those of its one target table, if built-in equality conditions on their columns
 *     would bound the rows of that table that it depends on
 */
public record Analysis(
    @Nullable List<String> tables,
    boolean isPlainRead,
    boolean isDeterministic,
    boolean isGroupable,
    List<ScopeKey> scopeKeys) {
  public static final Analysis UNKNOWN = new Analysis(null, false);

  public Analysis(@Nullable List<String> tables, boolean isPlainRead) {
    this(tables, isPlainRead, false, false, List.of());
  }
}
