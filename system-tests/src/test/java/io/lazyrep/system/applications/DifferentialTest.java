package io.lazyrep.system.applications;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the same random statements on a cluster and on one PostgreSQL server, and compares every
 * outcome and the final schema and rows.
 *
 * <p>Writers take turns, because the two may resolve a conflict differently. {@code
 * -Dlazyrep.first_seed} and {@code -Dlazyrep.seed_count} select other seeds. A failure leaves the
 * statements in {@code target/differential-SEED.sql}.
 */
class DifferentialTest {
  private static final int STEP_COUNT = 250;

  @RegisterExtension static final ApplicationCluster CLUSTER = new ApplicationCluster();

  private final List<String> history = new ArrayList<>();
  private Random random;
  private RandomSql generator;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("lazyrep.first_seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("lazyrep.seed_count", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void behavesLikeOneServer(long seed) throws Exception {
    System.out.println("differential test seed: " + seed);
    random = new Random(seed);
    generator = new RandomSql(random);
    try (PlainPostgres reference = PlainPostgres.start(CLUSTER.getBinDirectory());
        SessionPair first = openSessions("first", reference, 1, "simple");
        SessionPair second = openSessions("second", reference, 2, "extended")) {
      first.compareOutcomes("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
      for (String sql : RandomSql.SETUP) {
        first.compareOutcomes(sql);
      }
      for (int step = 0; step < STEP_COUNT; step++) {
        if (random.nextBoolean()) {
          runStep(first, second);
        } else {
          runStep(second, first);
        }
      }
      assertThat(Dumps.dumpCanonically(CLUSTER))
          .containsExactlyElementsOf(Dumps.dumpCanonically(CLUSTER, reference.getUri()));
      assertThat(history.stream().filter(line -> line.endsWith("-- 00000")).count())
          .as("successful statements")
          .isGreaterThan(history.size() / 2);
    } catch (AssertionError | SQLException failure) {
      Path script = Files.write(Path.of("target", "differential-" + seed + ".sql"), history);
      throw new AssertionError(
          "seed " + seed + " failed after the statements in " + script + ": " + failure, failure);
    }
  }

  private SessionPair openSessions(
      String name, PlainPostgres reference, int dispatcherNumber, String queryMode)
      throws SQLException {
    String parameters = "?preferQueryMode=" + queryMode;
    return new SessionPair(
        name,
        reference.getJdbcUrl() + parameters,
        CLUSTER.get().getJdbcUrl(dispatcherNumber) + parameters,
        history);
  }

  private void runStep(SessionPair writer, SessionPair reader) throws SQLException {
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> writer.compareOutcomes(generateStatement(writer));
      case 3 ->
          writer.compareOutcomes(generateStatement(writer) + "; " + generator.generateWrite());
      case 4 -> runWritesDuringSnapshot(writer, reader);
      default -> runTransaction(writer);
    }
  }

  private void runTransaction(SessionPair session) throws SQLException {
    session.compareOutcomes(random.nextInt(20) == 0 ? "BEGIN READ ONLY" : "BEGIN");
    for (int count = 1 + random.nextInt(8); count > 0; count--) {
      if (random.nextInt(6) == 0) {
        session.compareOutcomes(generator.generateSavepointCommand());
      } else {
        boolean isRecoverable = random.nextInt(4) > 0;
        if (isRecoverable) {
          session.compareOutcomes("SAVEPOINT recovery");
        }
        session.compareOutcomes(generateStatement(session));
        if (isRecoverable && session.hasFailedTransaction()) {
          session.compareOutcomes("ROLLBACK TO recovery");
        }
      }
    }
    session.compareOutcomes(random.nextInt(6) == 0 ? "ROLLBACK" : "COMMIT");
  }

  /** The reader must see none of the writes until its transaction ends, and then all. */
  private void runWritesDuringSnapshot(SessionPair writer, SessionPair reader) throws SQLException {
    generator.setTables(writer.readTables());
    String query = generator.generateQuery();
    reader.compareOutcomes("BEGIN");
    reader.compareOutcomes(generator.generateQuery());
    for (int count = 0; count < 4; count++) {
      writer.compareOutcomes(generator.generateWrite());
    }
    reader.compareOutcomes(query);
    reader.compareOutcomes("COMMIT");
    reader.compareOutcomes(query);
  }

  private String generateStatement(SessionPair session) throws SQLException {
    if (!session.hasFailedTransaction()) {
      generator.setTables(session.readTables());
    }
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> generator.generateDdl();
      case 3, 4 -> generator.generateQuery();
      case 5 -> generator.generateSetting();
      default -> generator.generateWrite();
    };
  }
}
