package io.lazyrep.cli.config;

import io.lazyrep.bench.client.TargetOptions;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.pgwire.Scram;
import io.lazyrep.transport.TlsSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The generated identity and credentials of a cluster that has no files yet. */
public record NewCluster(ClusterConfig config, String password) {
  public static final String PASSWORD_FILE_NAME = "password";
  public static final String PASSWORD_VARIABLE = "LAZYREP_PASSWORD";

  private static final String DATABASE_AND_OWNER = "lazyrep";
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Also enables TLS if a node's address demands it. */
  public static NewCluster generate(
      EngineKind engine, List<NodeConfig> nodes, Map<String, String> settings) {
    settings.forEach(KnownSettings::validate);
    String password = System.getenv().getOrDefault(PASSWORD_VARIABLE, generateHex(16));
    if (password.isEmpty()) {
      throw new CommandException(PASSWORD_VARIABLE + " is empty; unset it for a random password");
    }
    if (password.contains("\n") || password.contains("\r")) {
      throw new CommandException(PASSWORD_VARIABLE + " contains a line break; remove it");
    }
    ClusterConfig config =
        new ClusterConfig(
            generateHex(8),
            generateHex(32),
            engine,
            DATABASE_AND_OWNER,
            DATABASE_AND_OWNER,
            Scram.createVerifier(password),
            nodes,
            settings);
    Map<String, String> completeSettings = new TreeMap<>(settings);
    if (TlsPolicy.findUnprotectedNode(config).isPresent()) {
      completeSettings.put(TlsSettings.DIRECTORY.key(), "tls");
    }
    return new NewCluster(config.withSettings(completeSettings), password);
  }

  /** Throws if {@link #write} would replace a file in {@code directory}. */
  public static void requireUnused(Path directory) {
    for (String name :
        List.of(
            ConfigWriter.FILE_NAME,
            ConfigWriter.SECRET_FILE_NAME,
            ConfigWriter.VERIFIER_FILE_NAME,
            PASSWORD_FILE_NAME)) {
      if (Files.exists(directory.resolve(name))) {
        throw new CommandException(
            directory.resolve(name)
                + " already exists, and a new cluster would replace it; choose another --dir");
      }
    }
  }

  /** Returns nothing if the operator has removed {@code file}. */
  public static Optional<String> readPassword(Path file) {
    try {
      return Optional.of(TargetOptions.readPasswordFile(file));
    } catch (NoSuchFileException exception) {
      return Optional.empty();
    } catch (IOException exception) {
      throw new CommandException("cannot read " + file + ": " + exception, exception);
    }
  }

  /** Writes the password, and then the files of {@link ConfigWriter}. */
  public void write(Path directory) throws IOException {
    TextFiles.writeSecret(Files.createDirectories(directory).resolve(PASSWORD_FILE_NAME), password);
    ConfigWriter.write(config, directory);
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return config.toString();
  }

  private static String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
