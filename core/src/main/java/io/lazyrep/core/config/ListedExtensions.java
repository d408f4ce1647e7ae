package io.lazyrep.core.config;

import java.util.List;
import java.util.stream.Stream;

/** The setting that lists extensions. Replicas trust them, and dispatchers implement one. */
public final class ListedExtensions {
  public static final Setting<String> SETTING =
      new Setting<>(
          "postgres.extensions",
          "",
          ListedExtensions::parseNames,
          "The untrusted extensions that the database's owner may create, separated by commas.");

  private ListedExtensions() {}

  public static List<String> listNames(ClusterConfig cluster) {
    return Stream.of(cluster.get(SETTING).split("[\\s,]+", -1))
        .filter(name -> !name.isEmpty())
        .distinct()
        .toList();
  }

  private static String parseNames(String text) {
    if (!text.matches("[a-z0-9_\\s,-]*")) {
      throw new IllegalArgumentException(
          "expected lower-case names of extensions, separated by commas, got \"" + text + "\"");
    }
    return text;
  }
}
