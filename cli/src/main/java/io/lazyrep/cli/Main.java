package io.lazyrep.cli;

import io.lazyrep.bench.BenchCommand;
import io.lazyrep.check.CheckCommand;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.cli.node.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code lazyrep} command. Exit codes: 0 success, 1 failure, 2 invalid usage. */
@Command(
    name = "lazyrep",
    description = "Makes a group of databases look like one strongly consistent PostgreSQL.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class)
public final class Main {
  private static final Map<String, Class<?>> COMMANDS = new LinkedHashMap<>();

  static {
    COMMANDS.put("demo", DemoCommand.class);
    COMMANDS.put("cluster", ClusterCommand.class);
    COMMANDS.put("status", StatusCommand.class);
    COMMANDS.put("verify", VerifyCommand.class);
    COMMANDS.put("skip-version", SkipVersionCommand.class);
    COMMANDS.put("accept-version", AcceptVersionCommand.class);
    COMMANDS.put("bench", BenchCommand.class);
    COMMANDS.put("check", CheckCommand.class);
    COMMANDS.put("init", InitCommand.class);
    COMMANDS.put("certificates", CertificatesCommand.class);
    COMMANDS.put("format", FormatCommand.class);
    COMMANDS.put("node", NodeCommand.class);
    COMMANDS.put("import", ImportCommand.class);
    COMMANDS.put("backup", BackupCommand.class);
    COMMANDS.put("restore", RestoreCommand.class);
  }

  private Main() {}

  public static void main(String[] arguments) {
    // Netty's sampling of allocation stack traces was 1 to 3% of a dispatcher's CPU.
    System.getProperties().putIfAbsent("io.netty.leakDetection.level", "disabled");
    String name = arguments.length == 0 ? "" : arguments[0];
    if (!name.equals("node")) {
      // A command prints its own results, and logs only the causes of failed connections.
      System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "warn");
    }
    if (name.equals("status")) {
      StatusPreloader.start(Arrays.stream(arguments).anyMatch(text -> text.startsWith("--config")));
    }
    System.exit(createCommandLine(name).execute(arguments));
  }

  /** Picocli's reflection is slow, so only the named command is loaded if it exists. */
  static CommandLine createCommandLine(String commandName) {
    CommandLine commandLine = new CommandLine(new Main());
    COMMANDS.forEach(
        (name, type) -> {
          if (name.equals(commandName) || !COMMANDS.containsKey(commandName)) {
            commandLine.addSubcommand(name, addHelpOption(new CommandLine(type)));
          }
        });
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(
            (exception, command, parseResult) -> {
              if (exception instanceof CommandException
                  || exception instanceof UncheckedIOException) {
                command.getErr().println("lazyrep: " + exception.getMessage());
              } else if (exception instanceof FileSystemException) {
                command.getErr().println("lazyrep: " + exception);
              } else if (exception instanceof IOException) {
                command.getErr().println("lazyrep: " + exception.getMessage());
              } else {
                throw exception;
              }
              return 1;
            });
  }

  private static CommandLine addHelpOption(CommandLine command) {
    if (command.getCommandSpec().findOption("--help") == null) {
      command
          .getCommandSpec()
          .addOption(
              CommandLine.Model.OptionSpec.builder("-h", "--help")
                  .usageHelp(true)
                  .description("Shows this help.")
                  .build());
    }
    command.getSubcommands().values().forEach(Main::addHelpOption);
    return command;
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"lazyrep " + Release.describe()};
    }
  }
}
