package io.lazyrep.core.execution;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a statement can touch, at one schema version and for one role and search path.
 *
 * @param tables every table that it can read or write, named as in {@code TableAccess}; null if
 *     unknown, which includes statements that the engine cannot parse
 * @param isPlainRead whether it cannot write, lock or change session state
 */
public record Analysis(@Nullable List<String> tables, boolean isPlainRead) {
  public static final Analysis UNKNOWN = new Analysis(null, false);
}
