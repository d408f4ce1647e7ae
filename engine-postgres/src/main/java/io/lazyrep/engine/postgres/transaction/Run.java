package io.lazyrep.engine.postgres.transaction;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code EngineTransaction.run}.
 *
 * @param entries for each operation, the profile of its statement if it has one
 */
record Run(List<Operation> operations, ProfileCache.@Nullable Entry[] entries, boolean finishes) {
  static final Run NONE = new Run(List.of(), new ProfileCache.Entry[0], false);
}
