package io.lazyrep.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.lazyrep.bench.client.TargetOptions;
import io.lazyrep.bench.report.BenchReport;
import io.lazyrep.bench.report.Json;
import io.lazyrep.bench.report.ReportFormatter;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lazyrep bench}. */
@Command(
    name = "bench",
    description = "Load, run and check a benchmark.",
    mixinStandardHelpOptions = true,
    subcommands = {BenchCommand.OnSale.class, BenchCommand.Merge.class})
public final class BenchCommand {
  private static ReportingCommand.Output createOutput(BenchReport report) {
    return new ReportingCommand.Output(report, ReportFormatter.format(report), report.passed());
  }

  @Command(
      name = "on-sale",
      description =
          "Run a concert on-sale against any PostgreSQL-protocol addresses, and check every answer.",
      mixinStandardHelpOptions = true,
      sortOptions = false,
      abbreviateSynopsis = true)
  static final class OnSale extends ReportingCommand {
    @Mixin private TargetOptions targetOptions = new TargetOptions();
    @Mixin private BenchSettings settings = new BenchSettings();

    @Override
    protected Output createReport(BenchListener listener)
        throws SQLException, IOException, InterruptedException {
      return createOutput(Benchmark.run(targetOptions.resolveTarget(), settings, listener));
    }
  }

  @Command(
      name = "merge",
      description = "Combine the JSON reports of simultaneous driver processes.",
      mixinStandardHelpOptions = true)
  static final class Merge extends ReportingCommand {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "Output of on-sale --json.")
    private List<Path> files = new ArrayList<>();

    @Override
    protected Output createReport(BenchListener listener) throws IOException {
      var reports = new ArrayList<BenchReport>();
      for (Path file : files) {
        reports.add(readReport(file));
      }
      return createOutput(reports.stream().reduce(BenchReport::merge).orElseThrow());
    }

    private static BenchReport readReport(Path file) throws IOException {
      String message = file + " is not a report of bench on-sale --json";
      try {
        BenchReport report = Json.MAPPER.readValue(file.toFile(), BenchReport.class);
        if (report == null || report.steps() == null) {
          throw new IllegalArgumentException(message);
        }
        return report;
      } catch (JsonProcessingException exception) {
        throw new IllegalArgumentException(
            message + ": " + exception.getOriginalMessage(), exception);
      }
    }
  }
}
