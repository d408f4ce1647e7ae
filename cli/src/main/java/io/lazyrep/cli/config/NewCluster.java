package io.lazyrep.cli.config;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.ClusterConfig;
import io.lazyrep.core.config.EngineKind;
import io.lazyrep.core.config.NodeConfig;
import io.lazyrep.pgwire.Scram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Generates the identity and the credentials of a cluster. */
public final class NewCluster {
  public static final String PASSWORD_FILE_NAME = "password";
  public static final String PASSWORD_VARIABLE = "LAZYREP_PASSWORD";

  private static final String DATABASE_AND_OWNER = "lazyrep";
  private static final SecureRandom RANDOM = new SecureRandom();

  private NewCluster() {}

  /** Returns the description of a new cluster, and writes the owner's password to a file. */
  public static ClusterConfig generate(
      Path directory, EngineKind engine, List<NodeConfig> nodes, Map<String, String> settings)
      throws IOException {
    settings.forEach(KnownSettings::validate);
    String password = System.getenv().getOrDefault(PASSWORD_VARIABLE, generateHex(16));
    if (password.isEmpty()) {
      throw new CommandException(PASSWORD_VARIABLE + " is empty; unset it for a random password");
    }
    TextFiles.writeSecret(directory.resolve(PASSWORD_FILE_NAME), password);
    return new ClusterConfig(
        generateHex(8),
        generateHex(32),
        engine,
        DATABASE_AND_OWNER,
        DATABASE_AND_OWNER,
        Scram.createVerifier(password),
        nodes,
        settings);
  }

  /** Returns nothing if the operator has removed {@code file}. */
  public static Optional<String> readPassword(Path file) {
    return Files.exists(file) ? Optional.of(TextFiles.read(file)) : Optional.empty();
  }

  private static String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
