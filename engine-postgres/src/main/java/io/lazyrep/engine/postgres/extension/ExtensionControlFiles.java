package io.lazyrep.engine.postgres.extension;

import io.lazyrep.engine.postgres.config.PostgresInstallation;
import io.lazyrep.sql.SqlText;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;

/**
 * Makes a server trust extensions, with copies of their control files. It then runs their scripts
 * as the superuser for a client, as it does for the trusted ones of PostgreSQL.
 */
public final class ExtensionControlFiles {
  private static final String CONTROL_PATH = "extension_control_path";

  /** Debian's packages have this parameter. */
  private static final String DESTINATION_DIRECTORY = "extension_destdir";

  private ExtensionControlFiles() {}

  /**
   * Writes the copies below the existing {@code directory}, and returns the server parameters that
   * select them. {@link ExtensionCheck} reports an extension for which that is not possible.
   */
  public static Map<String, String> writeCopies(
      PostgresInstallation installation, List<String> names, Path directory)
      throws IOException, InterruptedException {
    if (names.isEmpty()) {
      return Map.of();
    }
    Path originals = readShareDirectory(installation).resolve("extension");
    boolean hasControlPath = installation.acceptsParameter(CONTROL_PATH, "$system");
    if (!hasControlPath && !installation.acceptsParameter(DESTINATION_DIRECTORY, "/")) {
      return Map.of();
    }
    Path copies = directory;
    for (Path name : hasControlPath ? Path.of("extension") : originals) {
      copies = Files.createDirectory(copies.resolve(name));
      Files.setPosixFilePermissions(copies, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    for (String name : names) {
      Path original = originals.resolve(name + ".control");
      if (Files.exists(original)) {
        // The last value of a key counts, so a directory of the original remains.
        String text =
            (hasControlPath ? "directory = " + SqlText.quoteLiteral(originals.toString()) : "")
                + "\n"
                + Files.readString(original, StandardCharsets.ISO_8859_1)
                + "\ntrusted = true\n";
        Files.setPosixFilePermissions(
            Files.writeString(copies.resolve(name + ".control"), text, StandardCharsets.ISO_8859_1),
            PosixFilePermissions.fromString("rw-r--r--"));
      }
    }
    return hasControlPath
        ? Map.of(CONTROL_PATH, directory + ":$system")
        : Map.of(DESTINATION_DIRECTORY, directory.toString());
  }

  private static Path readShareDirectory(PostgresInstallation installation)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(installation.locateProgram("pg_config").toString(), "--sharedir")
            .redirectErrorStream(true)
            .start();
    try (InputStream output = process.getInputStream()) {
      String text = new String(output.readAllBytes(), StandardCharsets.UTF_8).strip();
      if (process.waitFor() != 0) {
        throw new IOException("pg_config exited with code " + process.exitValue() + ": " + text);
      }
      return Path.of(text);
    }
  }
}
