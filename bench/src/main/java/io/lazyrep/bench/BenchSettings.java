package io.lazyrep.bench;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parameters of a benchmark, set by the command line or directly by a Java caller. */
public final class BenchSettings {
  @Option(
      names = "--variant",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  public Variant variant = Variant.ON_SALE;

  @Option(
      names = "--scale",
      paramLabel = "N",
      description =
          "Events to load, each with 10,000 seats and 1,000 fans. Default: ${DEFAULT-VALUE}.")
  public int scale = 10;

  @Option(names = "--load-only", description = "Load the data and exit.")
  public boolean loadOnly;

  @Option(names = "--skip-load", description = "Use the data of an earlier run, at its scale.")
  public boolean skipLoad;

  @Option(
      names = "--load-connections",
      paramLabel = "N",
      description = "Parallel loaders. Default: ${DEFAULT-VALUE}.")
  public int loadConnections = 8;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Client threads, each with a connection. Default: ${DEFAULT-VALUE}.")
  public int connections = 64;

  @Option(
      names = "--update-connections",
      paramLabel = "N",
      description =
          "How many of them run the updates of an open loop. Default: half; a tenth for browse.")
  public int updateConnections;

  @Option(
      names = "--active-connections",
      paramLabel = "N",
      description = "Extra connections that the threads use in turn.")
  public int activeConnections;

  @Option(
      names = "--idle-connections",
      paramLabel = "N",
      description = "Extra connections that stay idle.")
  public int idleConnections;

  @Option(
      names = "--rate",
      paramLabel = "PER_SECOND",
      description = "Open loop at this rate; for burst, the peak rate. Default: closed loop.")
  public double rate;

  @Option(
      names = {"--goodput", "--search"},
      description = "Search for the highest rate that meets the limit.")
  public boolean searchGoodput;

  @Option(
      names = "--sweep",
      split = ",",
      paramLabel = "PER_SECOND",
      description = "After the other steps, run an open loop at each of these rates.")
  public List<Double> sweepRates = new ArrayList<>();

  @Option(
      names = "--limit-ms",
      paramLabel = "MS",
      description = "Limit on the p99 of reads and of updates. Default: ${DEFAULT-VALUE}.")
  public double limitMs = 25;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Measured time of each step. Default: ${DEFAULT-VALUE}.")
  public int durationSeconds = 10;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Unmeasured time before each step. Default: ${DEFAULT-VALUE}.")
  public int warmupSeconds = 3;

  @Option(
      names = "--idle-seconds",
      paramLabel = "SECONDS",
      description =
          "Close all connections for this long between the warm-up and the measurement. Needs --rate.")
  public int idleSeconds;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "A transaction fails if it cannot start or retry within this time. Default: 10; 2 in a search; 1 for burst.")
  public int timeoutSeconds;

  @Option(
      names = "--open-holds",
      paramLabel = "N",
      description =
          "Pay or release a hold only after N later holds, and refund an order only after N later orders. Default: ${DEFAULT-VALUE}.")
  public int openHoldCount;

  @Option(
      names = "--overload-rate",
      paramLabel = "PER_SECOND",
      description =
          "burst: updates per second in the overload. Default: twice the measured closed-loop rate of updates.")
  public double overloadRate;

  @Option(
      names = "--capacity",
      paramLabel = "N",
      description = "counter: tickets on sale. Default: ${DEFAULT-VALUE}.")
  public int capacity = 1_000_000_000;

  @Option(
      names = "--accounts",
      paramLabel = "N",
      description = "transfers: number of accounts. Default: ${DEFAULT-VALUE}.")
  public int accountCount = 10_000;

  @Option(
      names = "--driver-index",
      paramLabel = "N",
      description =
          "A distinct number from 1 to 255 for each of several simultaneous driver processes.")
  public int driverIndex;

  @Option(
      names = "--start-at",
      paramLabel = "INSTANT",
      description = "Start the warm-up at this time, such as 2030-01-01T12:00:00Z.")
  public @Nullable Instant startAt;

  boolean hasSeveralSteps() {
    return searchGoodput || !sweepRates.isEmpty();
  }

  Duration getTimeout() {
    if (timeoutSeconds > 0) {
      return Duration.ofSeconds(timeoutSeconds);
    }
    if (variant == Variant.BURST) {
      return Duration.ofSeconds(1);
    }
    return Duration.ofSeconds(searchGoodput ? 2 : 10);
  }

  void validate() {
    requireRange("--scale", scale, 1, 100_000);
    requireRange("--load-connections", loadConnections, 1, 256);
    requireRange(
        "--connections",
        connections,
        variant.usesMix() && (rate > 0 || hasSeveralSteps()) ? 2 : 1,
        10_000);
    requireRange("--update-connections", updateConnections, 0, connections - 1);
    requireRange("--active-connections", activeConnections, 0, 10_000);
    requireRange("--idle-connections", idleConnections, 0, 10_000);
    requireRange("--rate", rate, variant == Variant.BURST || rate != 0 ? 1 : 0, 10_000_000);
    sweepRates.forEach(sweepRate -> requireRange("--sweep", sweepRate, 1, 10_000_000));
    requireRange("--overload-rate", overloadRate, overloadRate != 0 ? 1 : 0, 10_000_000);
    requireRange("--limit-ms", limitMs, 1, 100_000);
    requireRange("--duration", durationSeconds, 1, 7200);
    requireRange("--warmup", warmupSeconds, 0, 3600);
    requireRange("--idle-seconds", idleSeconds, 0, 3600);
    requireRange("--timeout", timeoutSeconds, 0, 100);
    requireRange("--open-holds", openHoldCount, 0, 1_000_000);
    requireRange("--capacity", capacity, 1, 2_000_000_000);
    requireRange("--accounts", accountCount, 2, 10_000_000);
    requireRange("--driver-index", driverIndex, 0, 255);
    refuseIf(loadOnly && skipLoad, "--load-only and --skip-load are mutually exclusive");
    refuseIf(
        openHoldCount > 0 && !variant.usesMix(),
        "--open-holds needs the variant on-sale, browse or burst");
    refuseIf(
        idleSeconds > 0 && (rate == 0 || variant == Variant.BURST || startAt != null),
        "--idle-seconds needs --rate, and works neither with burst nor with --start-at");
    refuseIf(
        searchGoodput && (rate > 0 || startAt != null),
        "--goodput chooses its own steps: omit --rate and --start-at");
    refuseIf(
        !sweepRates.isEmpty() && (variant == Variant.BURST || startAt != null),
        "--sweep works neither with burst nor with --start-at");
    refuseIf(
        variant == Variant.BURST && startAt != null && overloadRate == 0,
        "burst with --start-at needs --overload-rate");
    refuseIf(
        driverIndex > 0 && !(skipLoad && variant.usesMix()),
        "--driver-index needs --skip-load and the variant on-sale, browse or burst");
  }

  /** Throws an {@link IllegalArgumentException} that names {@code option} and its valid range. */
  public static void requireRange(String option, double value, long minimum, long maximum) {
    refuseIf(
        !(value >= minimum && value <= maximum),
        option
            + " must be from "
            + minimum
            + " to "
            + maximum
            + ", but is "
            + String.valueOf(value).replaceFirst("\\.0$", ""));
  }

  private static void refuseIf(boolean condition, String message) {
    if (condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
