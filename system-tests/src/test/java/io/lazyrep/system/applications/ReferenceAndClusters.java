package io.lazyrep.system.applications;

import io.lazyrep.core.config.EngineKind;
import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.system.support.SharedClusters;
import io.lazyrep.system.support.Sql;
import io.lazyrep.system.support.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A plain server and a cluster of each engine, for the tests of one class. */
final class ReferenceAndClusters implements BeforeAllCallback, AfterAllCallback {
  private final SharedClusters clusters = new SharedClusters(builder -> builder);
  private PlainPostgres reference;
  private int majorVersion;

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, SQLException {
    reference =
        PlainPostgres.start(
            PostgresInstallation.locate(get(EngineKind.POSTGRES).getConfig()).binDirectory());
    try (Connection connection = reference.connect()) {
      majorVersion = connection.getMetaData().getDatabaseMajorVersion();
    }
  }

  int getMajorVersion() {
    return majorVersion;
  }

  TestCluster get(EngineKind engine) {
    return clusters.get(engine);
  }

  WireSessionPair openSessions(EngineKind engine) throws IOException {
    return new WireSessionPair(reference, get(engine));
  }

  /** Creates the table {@code name} on both sides. The plain server serves both engines' tests. */
  WireSessionPair openSessions(EngineKind engine, String name, String columns)
      throws IOException, SQLException {
    try (Connection connection = reference.connect()) {
      Sql.execute(connection, "DROP TABLE IF EXISTS " + name + " CASCADE");
    }
    get(engine).execute("DROP TABLE IF EXISTS " + name + " CASCADE");
    WireSessionPair sessions = openSessions(engine);
    sessions.run("CREATE TABLE " + name + " (" + columns + ")");
    return sessions;
  }

  @Override
  public void afterAll(ExtensionContext context) {
    clusters.afterAll(context);
    if (reference != null) {
      reference.close();
    }
  }
}
