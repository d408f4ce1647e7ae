package io.lazyrep.cli.config;

import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.storage.RecordFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Reads and atomically writes configuration and secret files. */
public final class TextFiles {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private TextFiles() {}

  /** Returns the UTF-8 content of {@code file} without a byte order mark. */
  public static String read(Path file) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new CommandException(file + " is larger than " + MAX_FILE_BYTES + " bytes");
      }
      String text = Files.readString(file);
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (NoSuchFileException exception) {
      throw new CommandException(file + " does not exist", exception);
    } catch (CharacterCodingException exception) {
      throw new CommandException(file + " is not UTF-8; save it in that encoding", exception);
    } catch (IOException exception) {
      throw new CommandException("cannot read " + file + ": " + exception, exception);
    }
  }

  /** Like {@link #read}, but refuses a file that every user can read. */
  public static String readSecret(Path file) {
    requirePrivate(file);
    return read(file);
  }

  /** Throws if {@code file} exists and every user can read it. */
  public static void requirePrivate(Path file) {
    try {
      if (Files.exists(file)
          && Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
        throw new CommandException(file + " is readable by all users; run: chmod 600 " + file);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static void write(Path file, String text) throws IOException {
    replace(file, text, "rw-r--r--");
  }

  public static void writeSecret(Path file, String text) throws IOException {
    replace(file, text, "rw-------");
  }

  private static void replace(Path file, String text, String permissions) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    // A temporary file has mode 0600 from its creation, so a secret is never exposed.
    Path temporary = Files.createTempFile(directory, file.getFileName().toString(), ".tmp");
    Files.writeString(temporary, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.setPosixFilePermissions(temporary, PosixFilePermissions.fromString(permissions));
    RecordFiles.moveDurably(temporary, file);
  }
}
