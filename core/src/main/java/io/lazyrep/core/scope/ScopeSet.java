package io.lazyrep.core.scope;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects the scopes that a transaction changes in one table. */
public final class ScopeSet {
  private static final int MAX_SCOPES = 256;

  private long @Nullable [] scopes = new long[8];
  private int count;

  /** False once the whole table counts as changed, so that further rows need no hashing. */
  public boolean isPrecise() {
    return scopes != null;
  }

  public void addScope(long scope) {
    if (scopes == null) {
      return;
    }
    for (int index = 0; index < count; index++) {
      if (scopes[index] == scope) {
        return;
      }
    }
    if (count == MAX_SCOPES) {
      addWholeTable();
      return;
    }
    if (count == scopes.length) {
      scopes = Arrays.copyOf(scopes, 2 * count);
    }
    scopes[count++] = scope;
  }

  public void addWholeTable() {
    scopes = null;
  }

  /** Returns the value of {@code TableAccess.scopes}. */
  public long @Nullable [] toArray() {
    return scopes == null ? null : Arrays.copyOf(scopes, count);
  }
}
