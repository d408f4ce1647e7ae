package io.lazyrep.check;

import io.lazyrep.bench.BenchListener;
import io.lazyrep.bench.ReportingCommand;
import io.lazyrep.bench.client.TargetOptions;
import java.io.IOException;
import java.sql.SQLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code lazyrep check}. */
@Command(
    name = "check",
    description =
        "Record concurrent transactions, while you fail nodes, and check them for strong snapshot isolation.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true)
public final class CheckCommand extends ReportingCommand {
  @Mixin private TargetOptions targetOptions = new TargetOptions();
  @Mixin private CheckSettings settings = new CheckSettings();

  @Override
  protected Output createReport(BenchListener listener)
      throws SQLException, IOException, InterruptedException {
    CheckReport report =
        HistoryCheck.run(targetOptions.resolveTarget(), settings, listener, () -> false);
    return new Output(report, report.format(), report.passed());
  }
}
