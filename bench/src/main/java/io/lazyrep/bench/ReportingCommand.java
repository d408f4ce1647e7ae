package io.lazyrep.bench;

import io.lazyrep.bench.report.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that prints a report. Exit codes: 0 passed, 1 failed a check, 2 could not run. */
public abstract class ReportingCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  private CommandSpec spec;

  @Option(
      names = "--json",
      description = "Print the report as JSON. Progress goes to standard error.")
  private boolean json;

  /** A report in both forms: {@code value} is serialized as JSON. */
  public record Output(Object value, String text, boolean passed) {}

  protected abstract Output createReport(BenchListener listener)
      throws SQLException, IOException, InterruptedException;

  @Override
  public final Integer call() throws InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    PrintWriter err = spec.commandLine().getErr();
    try {
      Output output = createReport(err::println);
      out.println(json ? Json.format(output.value()) : output.text().stripTrailing());
      return output.passed() ? 0 : 1;
    } catch (SQLException error) {
      err.println("error: " + error.getMessage() + " (SQLSTATE " + error.getSQLState() + ")");
    } catch (IllegalArgumentException error) {
      err.println("error: " + error.getMessage());
    } catch (IOException error) {
      err.println("error: " + error);
    }
    return 2;
  }
}
