package io.lazyrep.system.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the metrics of a running node. */
public final class NodeMetrics {
  private NodeMetrics() {}

  /** Returns the first sample of the counter {@code lazyrep_NAME_total}. */
  public static long readCounter(TestCluster cluster, String nodeId, String name) {
    Matcher sample =
        Pattern.compile("(?m)^lazyrep_" + name + "_total\\S* (\\S+)")
            .matcher(cluster.fetchHttp(nodeId, "/metrics").body());
    assertThat(sample.find()).as("%s has the counter %s", nodeId, name).isTrue();
    return (long) Double.parseDouble(sample.group(1));
  }
}
