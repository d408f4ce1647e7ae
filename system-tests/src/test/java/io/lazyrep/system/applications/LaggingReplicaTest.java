package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import io.lazyrep.system.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Compares a cluster with one PostgreSQL server like {@link DifferentialTest}, but after each write
 * a session on the other dispatcher runs a probe on a replica that has not applied it. A probe that
 * does not wait for the write therefore has a different outcome.
 *
 * <p>{@code -Dlazyrep.first_seed} and {@code -Dlazyrep.seed_count} select other seeds. With a seed
 * that is divisible by 3, the dispatchers choose the replicas. A failure leaves the statements in
 * {@code target/GENERATOR-SEED.sql}.
 */
class LaggingReplicaTest {
  /** A probe that takes longer to start proves less, but cannot fail for that reason. */
  private static final long LAG_MS = 30;

  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  private static PlainPostgres reference;

  private final List<String> history = new ArrayList<>();

  @BeforeAll
  static void startReference() throws Exception {
    reference = PlainPostgres.start(CLUSTER.getBinDirectory());
  }

  @AfterAll
  static void stopReference() {
    reference.close();
  }

  @Test
  void storesEveryBuiltInType() throws Exception {
    try (Connection connection = reference.connect()) {
      List<RandomValues.BuiltInType> types = RandomValues.readBuiltInTypes(connection);
      compareSeeds(random -> new RandomValues(random, types));
    }
  }

  @Test
  void waitsForTablesThatStatementsReadIndirectly() throws Exception {
    compareSeeds(RandomIndirectReads::new);
  }

  @Test
  void keepsEffectsOfRoutines() throws Exception {
    compareSeeds(RandomRoutines::new);
  }

  @Test
  void runsPreparedStatementsAcrossSchemaAndSettingChanges() throws Exception {
    compareSeeds(RandomPreparedStatements::new);
  }

  @Test
  void numbersRowsLikeOneServer() throws Exception {
    compareSeeds(RandomSequences::new);
  }

  @Test
  void numbersNestedInsertsLikeOneServer() throws Exception {
    compareSeeds(RandomNestedInserts::new);
  }

  private void compareSeeds(Function<Random, StepGenerator> generatorFactory) throws Exception {
    SoftAssertions assertions = new SoftAssertions();
    long firstSeed = Long.getLong("lazyrep.first_seed", 1);
    for (long seed = firstSeed; seed < firstSeed + Long.getLong("lazyrep.seed_count", 1); seed++) {
      history.clear();
      StepGenerator generator = generatorFactory.apply(new Random(seed));
      String name = generator.getClass().getSimpleName() + "-" + seed;
      try {
        compareWorkload(generator, seed % 3 != 0);
        System.out.println(name + ": " + history.size() + " equal outcomes");
      } catch (AssertionError | SQLException failure) {
        Path script = Files.write(Path.of("target", name + ".sql"), history);
        System.out.println(name + " differs: " + failure.getMessage());
        assertions.fail("difference after the statements in " + script, failure);
      }
    }
    assertions.assertAll();
  }

  private void compareWorkload(StepGenerator generator, boolean isReplicaFixed) throws Exception {
    try (SessionPair first = openSessions(1, isReplicaFixed);
        SessionPair second = openSessions(2, isReplicaFixed)) {
      first.compareOutcomes(
          """
          SET LOCAL client_min_messages = warning;
          DROP SCHEMA IF EXISTS public, other CASCADE; CREATE SCHEMA public;
          CREATE TABLE lag_marker (id int PRIMARY KEY, revision int);
          INSERT INTO lag_marker VALUES (1, 0)
          """);
      second.compareOutcomes("LISTEN events");
      for (List<StepGenerator.Step> group : generator.generateGroups()) {
        boolean isFirstWriter = generator.random.nextBoolean();
        for (StepGenerator.Step step : group) {
          if (isFirstWriter) {
            runStep(step, first, second, "replica-2");
          } else {
            runStep(step, second, first, "replica-1");
          }
        }
      }
      first.compareOutcomes("NOTIFY events, 'end'");
      second.compareNotifications("end");
    }
    assertThat(dumpTables(TestCluster.DATABASE))
        .containsExactlyElementsOf(dumpTables(reference.getUri()));
    CLUSTER.get().assertReplicasIdentical();
    assertThat(history.stream().filter(line -> line.endsWith("-- 00000")).count())
        .as("successful statements")
        .isGreaterThan(history.size() * 2L / 3);
  }

  /** Omits routines, whose NOTIFY statements a cluster rewrites, and {@code last_value}. */
  private static List<String> dumpTables(String database) {
    return Dumps.dumpCanonically(CLUSTER, "--table=(public|other).*", database).stream()
        .filter(line -> !line.startsWith("SELECT pg_catalog.setval("))
        .toList();
  }

  /** Both sessions use binary transfer from a prepared statement's second execution on. */
  private SessionPair openSessions(int nodeNumber, boolean isReplicaFixed) throws SQLException {
    String parameters =
        "?prepareThreshold=1&stringtype=unspecified&preferQueryMode="
            + (nodeNumber == 1 ? "extendedForPrepared" : "extended");
    return new SessionPair(
        "session " + nodeNumber,
        reference.getJdbcUrl() + parameters,
        CLUSTER.get().getJdbcUrl(nodeNumber)
            + parameters
            + (isReplicaFixed ? "&options=-clazyrep.replica%3Dreplica-" + nodeNumber : ""),
        history);
  }

  /** Apply is in order, so a held change of {@code lag_marker} holds back all later commits. */
  private static void runStep(
      StepGenerator.Step step, SessionPair writer, SessionPair prober, String laggingReplicaId)
      throws Exception {
    try (AutoCloseable hold = CLUSTER.get().holdApply(laggingReplicaId, "public.lag_marker")) {
      writer.compareOutcomes("UPDATE public.lag_marker SET revision = revision + 1");
      for (SqlCommand command : step.writes()) {
        writer.compareOutcomes(command);
      }
      CompletableFuture.delayedExecutor(LAG_MS, TimeUnit.MILLISECONDS)
          .execute(() -> releaseHold(hold));
      for (SqlCommand command : step.probes()) {
        prober.compareOutcomes(command);
      }
    }
  }

  private static void releaseHold(AutoCloseable hold) {
    try {
      hold.close();
    } catch (Exception exception) {
      throw new IllegalStateException("cannot release the hold on apply", exception);
    }
  }
}
