package io.lazyrep.engine.postgres.server;

import io.lazyrep.engine.postgres.config.PostgresInstallation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Runs PostgreSQL's client programs against one database. The methods block.
 *
 * @param connectionString in libpq's syntax, without a password, because it is a process argument
 * @param environment is added to this process's, or replaces its libpq variables if it is not empty
 */
public record ClientPrograms(
    PostgresInstallation installation, String connectionString, Map<String, String> environment) {
  /** What an engine's {@code set_config} tells its agent. */
  private static final Pattern SETTING_NOTICE = Pattern.compile("(?m)^INFO: +[0-9a-f]+\n");

  /** The exit code, and the standard output and error together. */
  public record Result(int exitCode, String output) {}

  public ProcessBuilder createProcess(String program, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(installation.locateProgram(program).toString());
    command.addAll(List.of("--no-password", "--dbname=" + connectionString));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    if (!environment.isEmpty()) {
      builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    }
    builder.environment().putAll(environment);
    builder.environment().put("PGCLIENTENCODING", "UTF8");
    // It tells the sessions of an import from those of the source's clients.
    builder.environment().put("PGAPPNAME", "lazyrep");
    builder.environment().put("LC_ALL", "C.UTF-8");
    return builder;
  }

  public Result runProgram(String program, List<String> arguments) throws IOException {
    Process process = createProcess(program, arguments).start();
    process.getOutputStream().close();
    try (InputStream output = process.getInputStream()) {
      String text = new String(output.readAllBytes(), StandardCharsets.UTF_8);
      return new Result(process.onExit().join().exitValue(), text);
    }
  }

  /** Returns the output, or throws it if the program fails. */
  public String runSuccessfully(String program, List<String> arguments) throws IOException {
    Result result = runProgram(program, arguments);
    if (result.exitCode() != 0) {
      throw new IOException(
          program
              + " exited with code "
              + result.exitCode()
              + ": "
              + SETTING_NOTICE.matcher(result.output()).replaceAll("").strip());
    }
    return result.output();
  }
}
