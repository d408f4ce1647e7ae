package io.lazyrep.system.support;

import io.lazyrep.core.config.EngineKind;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/**
 * One cluster per engine for all tests of a class, started on first use. Register it in a static
 * field. A failed test prints the logs and discards the clusters, so the next test starts clean.
 */
public final class SharedClusters implements AfterAllCallback, TestWatcher {
  private final UnaryOperator<TestCluster.Builder> customizer;
  private final Map<EngineKind, TestCluster> clusters = new EnumMap<>(EngineKind.class);

  public SharedClusters(UnaryOperator<TestCluster.Builder> customizer) {
    this.customizer = customizer;
  }

  public TestCluster get(EngineKind engine) {
    return clusters.computeIfAbsent(
        engine, kind -> customizer.apply(TestCluster.builder(kind)).start());
  }

  @Override
  public void testFailed(ExtensionContext context, Throwable cause) {
    clusters.values().forEach(cluster -> System.err.println(cluster.describeLogs()));
    afterAll(context);
  }

  @Override
  public void afterAll(ExtensionContext context) {
    clusters.values().forEach(TestCluster::close);
    clusters.clear();
  }
}
