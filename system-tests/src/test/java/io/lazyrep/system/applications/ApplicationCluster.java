package io.lazyrep.system.applications;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/**
 * A cluster of PostgreSQL replicas for the tests of one class. After each test it compares the
 * replicas and empties the schema {@code public}.
 */
final class ApplicationCluster implements AfterEachCallback, AfterAllCallback, TestWatcher {
  private final SharedClusters clusters;

  ApplicationCluster() {
    this(builder -> builder);
  }

  ApplicationCluster(java.util.function.UnaryOperator<TestCluster.Builder> customizer) {
    clusters = new SharedClusters(customizer);
  }

  TestCluster get() {
    return clusters.get(EngineKind.POSTGRES);
  }

  /** The directory of all programs, of which {@code PATH} may have links to only some. */
  Path getBinDirectory() {
    Path server = PostgresInstallation.locate(get().getConfig()).binDirectory().resolve("postgres");
    try {
      return server.toRealPath().getParent();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Runs a client program of the replicas' PostgreSQL version and returns its output. */
  String runClient(String program, String... arguments) {
    List<String> command = new ArrayList<>(List.of(getBinDirectory().resolve(program).toString()));
    command.addAll(List.of(arguments));
    return get().runProgram(command.toArray(String[]::new)).requireSuccess();
  }

  /** Prepares {@code command} with libpq's environment variables naming every dispatcher. */
  ProcessBuilder createProcess(String... command) {
    ProcessBuilder builder = get().addEnvironment(new ProcessBuilder(command));
    builder.environment().put("PGHOST", "127.0.0.1,127.0.0.1");
    builder.environment().put("PGPORT", get().getSqlPort(1) + "," + get().getSqlPort(2));
    builder.environment().put("PYTHONDONTWRITEBYTECODE", "1");
    return builder;
  }

  static Path getResource(String name) {
    return Path.of("target", "test-classes", "applications", name).toAbsolutePath();
  }

  @Override
  public void afterEach(ExtensionContext context) throws SQLException {
    if (context.getExecutionException().isEmpty()) {
      get().assertReplicasIdentical();
      get().execute("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
    }
  }

  @Override
  public void testFailed(ExtensionContext context, Throwable cause) {
    clusters.testFailed(context, cause);
  }

  @Override
  public void afterAll(ExtensionContext context) {
    clusters.afterAll(context);
  }
}
