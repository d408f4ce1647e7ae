package io.lazyrep.core;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Parameters of an experiment, reloaded from the file that {@code lazyrep.tuning} names. */
public final class Tuning {
  private static volatile Properties values = new Properties();
  private static volatile long loadNanos;

  private Tuning() {}

  public static int getValue(String name, int defaultValue) {
    String file = System.getProperty("lazyrep.tuning");
    if (file != null && System.nanoTime() - loadNanos > 300_000_000) {
      loadNanos = System.nanoTime();
      try (Reader reader = Files.newBufferedReader(Path.of(file))) {
        Properties loaded = new Properties();
        loaded.load(reader);
        values = loaded;
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    String value = values.getProperty(name);
    return value == null ? defaultValue : Integer.parseInt(value);
  }
}
