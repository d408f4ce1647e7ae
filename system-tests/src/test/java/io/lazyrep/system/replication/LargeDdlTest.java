package io.lazyrep.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.system.support.Programs;
import io.lazyrep.system.support.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The work of a schema change selects its path, which {@code restore --list} shows. */
class LargeDdlTest {
  @Test
  void onlyDdlWithMuchWorkIsLoggedInParts(@TempDir Path directory) throws Exception {
    String backup = directory.resolve("backup").toString();
    try (TestCluster cluster =
        TestCluster.builder(EngineKind.POSTGRES)
            .certifiers(1)
            .replicas(1)
            .dispatchers(1)
            .set(PostgresSettings.LARGE_DDL_KB.key(), 2048)
            .set(PostgresSettings.LARGE_TRANSACTION_KB.key(), 100_000)
            .start()) {
      cluster.execute(
          "CREATE TABLE big (id int, note text); CREATE TABLE small (id int)",
          "INSERT INTO big SELECT n, repeat('x', 1000) FROM generate_series(1, 2000) n",
          "CREATE INDEX ON small (id); SELECT pg_sleep(0.5)",
          "SELECT count(*) FROM big; ALTER TABLE big RENAME note TO remark",
          "ALTER TABLE big ADD CONSTRAINT positive CHECK (id > 0) NOT VALID",
          "ALTER TABLE big VALIDATE CONSTRAINT positive",
          "ALTER TABLE big ALTER id SET NOT NULL",
          "CREATE INDEX ON big (id)",
          "ALTER TABLE big ALTER id TYPE bigint",
          "COMMENT ON TABLE small IS 'secret';".repeat(9),
          "DROP TABLE big");
      cluster.runOnDirectory("backup", "--to=" + backup).requireSuccess();
    }
    List<String> lines =
        Programs.runLazyrep("restore", "--list", "--from=" + backup)
            .stdout()
            .lines()
            .skip(1)
            .map(line -> line.split(" ", 3)[2])
            .toList();
    assertThat(lines)
        .containsExactly(
            "schema -- CREATE TABLE big; CREATE TABLE small",
            "rows public.big",
            "schema public.small -- CREATE INDEX ON small",
            "schema public.big -- ALTER TABLE big RENAME note TO remark",
            "schema public.big -- ALTER TABLE big ADD CONSTRAINT positive CHECK",
            // Only the origin scans the table for VALIDATE.
            "schema public.big -- ALTER TABLE big VALIDATE CONSTRAINT positive",
            "internal",
            "schema public.big -- ALTER TABLE big ALTER id SET NOT NULL",
            "internal",
            "internal",
            "schema public.big -- CREATE INDEX ON big",
            "internal",
            "internal",
            "schema public.big -- ALTER TABLE big ALTER id TYPE bigint",
            "internal",
            "internal",
            "schema public.small -- COMMENT ON TABLE small IS"
                + "; COMMENT ON TABLE small IS".repeat(8),
            "internal",
            "schema public.big -- DROP TABLE big");
  }
}
