package io.lazyrep.check;

import io.lazyrep.bench.BenchSettings;
import io.lazyrep.check.model.ModelKind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The parameters of a history check, set by the command line or directly by a Java caller. */
public final class CheckSettings {
  /** The history is kept in memory, at about 1 KB for each transaction. */
  private static final int MAX_TRANSACTIONS = 3_000_000;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Time under load. Default: ${DEFAULT-VALUE}.")
  public int durationSeconds = 20;

  @Option(
      names = "--min-transactions",
      paramLabel = "N",
      description = "Exceed the duration until this many have ended. Default: ${DEFAULT-VALUE}.")
  public int minTransactionCount;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Client threads, each with two connections. Default: ${DEFAULT-VALUE}.")
  public int clientCount = 16;

  @Option(
      names = "--max-rate",
      paramLabel = "PER_SECOND",
      description = "Upper limit on transactions per second. Default: ${DEFAULT-VALUE}.")
  public int maxRate = 5000;

  @Option(
      names = "--models",
      split = ",",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES}. Default: all but cached-rows, migrations and bulk.")
  public List<ModelKind> models =
      new ArrayList<>(Stream.of(ModelKind.values()).filter(ModelKind::isDefault).toList());

  @Option(
      names = "--bulk-rows",
      paramLabel = "N",
      description = "Rows in each large transaction of the bulk model. Default: ${DEFAULT-VALUE}.")
  public int bulkRowCount = 12_000;

  @Option(
      names = "--max-commit-gap-ms",
      paramLabel = "MS",
      description = "Fail if no write commits for longer than this. Default: no limit.")
  public double maxCommitGapMs = Double.POSITIVE_INFINITY;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Write every transaction's statements and results to this file, as JSON lines.")
  public @Nullable Path historyFile;

  void validate() {
    BenchSettings.requireRange("--duration", durationSeconds, 1, 86_400);
    BenchSettings.requireRange("--min-transactions", minTransactionCount, 0, MAX_TRANSACTIONS);
    BenchSettings.requireRange("--clients", clientCount, 1, 1024);
    BenchSettings.requireRange("--bulk-rows", bulkRowCount, 1, 1_000_000);
    BenchSettings.requireRange("--max-rate", maxRate, 1, MAX_TRANSACTIONS);
    BenchSettings.requireRange(
        "--duration times --max-rate", (double) durationSeconds * maxRate, 1, MAX_TRANSACTIONS);
  }
}
