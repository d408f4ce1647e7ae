package io.lazyrep.certifier.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.scope.ScopeChanges;
import io.lazyrep.core.writeset.TableAccess;
import io.lazyrep.core.writeset.Writeset;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentScopesTest {
  @Test
  void listsEveryScopeAfterTheVersionThatItReports() {
    RecentScopes scopes = new RecentScopes(10);
    assertThat(scopes.listChanges(3, 10).sinceVersion()).isEqualTo(10);
    for (long version = 11; version <= 50_000; version++) {
      long[] written = {version, version, version};
      TableAccess access =
          new TableAccess("s.t", TableAccess.Mode.WRITE, 0, new long[0], new long[0], written);
      scopes.recordCommit(new Writeset(0, false, List.of(access), List.of(), new byte[0]), version);
    }
    assertThat(scopes.listChanges(49_998, 50_000).sinceVersion()).isEqualTo(49_998);
    assertThat(scopes.listChanges(30_000, 50_000).sinceVersion()).isEqualTo(30_000);
    assertThat(scopes.listChanges(0, 50_000).entries()).hasSizeBetween(8000, 8192);
    for (long knownVersion : new long[] {0, 30_000, 49_998, 50_000}) {
      ScopeChanges changes = scopes.listChanges(knownVersion, 50_000);
      assertThat(changes.entries()).hasSize(3 * (int) (50_000 - changes.sinceVersion()));
      for (int index = 0; index < changes.entries().length; index++) {
        assertThat(changes.getVersion(index))
            .isEqualTo(changes.getScope(index))
            .isGreaterThan(changes.sinceVersion());
      }
    }
  }
}
