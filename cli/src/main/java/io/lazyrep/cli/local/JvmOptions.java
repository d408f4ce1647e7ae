package io.lazyrep.cli.local;

import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The JVM options of nodes that share one machine. {@code bin/lazyrep} has those of a node that has
 * a machine to itself. See {@code journal/local-jvm-options.md} for the measurements.
 */
final class JvmOptions {
  private static final String EXTRA_OPTIONS_VARIABLE = "LAZYREP_JAVA_OPTIONS";
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final List<String> COMMON =
      List.of(
          "-XX:+IgnoreUnrecognizedVMOptions",
          "--sun-misc-unsafe-memory-access=allow",
          "--enable-native-access=ALL-UNNAMED",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "-XX:MaxRAMPercentage=50",
          // Caps that limit below 32 GB, above which every reference doubles in size.
          "-XX:+UseCompressedOops",
          "-XX:CICompilerCount=2",
          // Fewer TLB misses in the heap and the compiled code. Without support, it is ignored.
          "-XX:+UseTransparentHugePages",
          // Loading classes would otherwise trigger a full collection.
          "-XX:MetaspaceSize=128m",
          "-XX:MaxTenuringThreshold=1");

  private static final int YOUNG_MEGABYTES = 48;

  /** At the rates of a large cluster, the smaller size would pause a node every 0.1 s. */
  private static final int LARGE_YOUNG_MEGABYTES = 192;

  private static final int LARGE_CLUSTER_REPLICA_COUNT = 8;
  private static final int OLD_MEGABYTES = 80;

  /** The serial collector grows a heap only after a full collection, which caches would cause. */
  private static final int CACHE_OLD_MEGABYTES = 208;

  /** Nodes that hold the same data would all run their full collections at the same time. */
  private static final List<String> LARGE_HEAP =
      List.of(
          "-XX:+UseG1GC",
          "-Xms128m",
          "-XX:MaxNewSize=64m",
          "-XX:G1HeapRegionSize=4m",
          "-XX:GCTimeRatio=3",
          "-XX:+ExplicitGCInvokesConcurrent",
          "-XX:ParallelGCThreads=" + Math.min(4, CORE_COUNT),
          "-XX:MaxGCPauseMillis=10");

  /**
   * G1 would otherwise enlarge the heap after slow pauses, and move the young generation to new
   * memory.
   */
  private static final List<String> GROWTH_ON_DEMAND =
      List.of("-XX:+UnlockExperimentalVMOptions", "-XX:G1ExpandByPercentOfAvailable=0");

  private JvmOptions() {}

  static List<String> select(ClusterConfig cluster, Role role) {
    List<String> extra =
        Arrays.stream(System.getenv().getOrDefault(EXTRA_OPTIONS_VARIABLE, "").split("\\s+", -1))
            .filter(option -> !option.isEmpty())
            .toList();
    List<String> options = new ArrayList<>(COMMON);
    if (CORE_COUNT <= 2) {
      // The optimizing compilers of all nodes would occupy such a machine for minutes.
      options.add("-XX:TieredStopAtLevel=1");
    }
    // The JVM refuses two collectors, so the operator's choice replaces ours.
    if (extra.stream().noneMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      boolean holdsData =
          role == Role.CERTIFIER
              || (role == Role.REPLICA && cluster.engine() == EngineKind.EMBEDDED);
      options.addAll(holdsData ? LARGE_HEAP : listSerialOptions(cluster, role, extra));
      if (role == Role.CERTIFIER) {
        options.addAll(GROWTH_ON_DEMAND);
      }
    }
    options.addAll(extra);
    return options;
  }

  /** The shortest pauses and the least memory while little data is live. */
  private static List<String> listSerialOptions(
      ClusterConfig cluster, Role role, List<String> extraOptions) {
    // The larger initial heap could exceed the operator's limit.
    boolean isLarge =
        cluster.getNodes(Role.REPLICA).size() >= LARGE_CLUSTER_REPLICA_COUNT
            && extraOptions.stream().noneMatch(option -> option.startsWith("-Xm"));
    int youngMegabytes = isLarge ? LARGE_YOUNG_MEGABYTES : YOUNG_MEGABYTES;
    int oldMegabytes = role == Role.DISPATCHER ? CACHE_OLD_MEGABYTES : OLD_MEGABYTES;
    return List.of(
        "-XX:+UseSerialGC",
        "-Xms" + (oldMegabytes + youngMegabytes) + "m",
        "-Xmn" + youngMegabytes + "m");
  }
}
