package io.lazyrep.engine.postgres.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.execution.Operation;
import io.lazyrep.core.execution.Statement;
import io.lazyrep.engine.postgres.analysis.ProfileCache;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ProfileCacheTest {
  private final ProfileCache cache = new ProfileCache();

  @Test
  void repeatedStatementOutlastsThoseThatRunOnce() {
    assertThat(execute("SELECT 'once'").isWorthPreparing()).isFalse();
    execute("SELECT 'twice'");
    assertThat(execute("SELECT 'twice'").isWorthPreparing()).isTrue();

    for (int index = 0; index < 10_000; index++) {
      execute("SELECT " + index);
    }

    assertThat(execute("SELECT 'twice'").isWorthPreparing()).isTrue();
    assertThat(execute("SELECT 'once'").isWorthPreparing()).isFalse();
  }

  private ProfileCache.Entry execute(String text) {
    return Objects.requireNonNull(
        cache.findEntries(List.of(new Operation.Query(Statement.of(text))))[0]);
  }
}
