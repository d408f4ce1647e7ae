package io.lazyrep.cli.config;

import io.lazyrep.certifier.CertifierSettings;
import io.lazyrep.cli.error.CommandException;
import io.lazyrep.core.config.Setting;
import io.lazyrep.dispatcher.config.DispatcherSettings;
import io.lazyrep.engine.h2.H2Settings;
import io.lazyrep.engine.postgres.config.PostgresSettings;
import io.lazyrep.transport.TlsSettings;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The settings of all modules. */
public final class KnownSettings {
  static final List<Setting<?>> ALL =
      Stream.of(
              DispatcherSettings.ALL,
              H2Settings.ALL,
              NodeSettings.ALL,
              PostgresSettings.ALL,
              CertifierSettings.ALL,
              TlsSettings.ALL)
          .flatMap(List::stream)
          .sorted(Comparator.comparing(Setting::key))
          .toList();

  /** Lets tests reach rare paths with little data. The generated file does not list these. */
  static final Set<Setting<?>> INTERNAL =
      Set.of(
          CertifierSettings.REPLICAS_PER_SENDER,
          CertifierSettings.SEGMENT_KB,
          CertifierSettings.STREAM_MEMORY_KB,
          PostgresSettings.WRITESETS_PER_LANE);

  /** The files of earlier releases can contain these keys, which have no effect. */
  private static final Set<String> RETIRED_KEYS =
      Set.of(
          "dispatcher.deadlock_timeout_ms",
          "dispatcher.fence_idle_timeout_ms",
          "dispatcher.key_routing",
          "postgres.slow_ddl_ms");

  private KnownSettings() {}

  /** Throws unless {@code key} names a setting that accepts {@code value}. */
  public static void validate(String key, String value) {
    if (RETIRED_KEYS.contains(key)) {
      return;
    }
    Setting<?> setting =
        ALL.stream()
            .filter(candidate -> candidate.key().equals(key))
            .findFirst()
            .orElseThrow(() -> new CommandException(key + ": unknown setting" + suggestKeys(key)));
    try {
      Objects.requireNonNull(setting.parser().apply(value));
    } catch (IllegalArgumentException exception) {
      throw new CommandException(key + ": " + exception.getMessage(), exception);
    }
  }

  /** Lists the keys with the same prefix as {@code key}, or else the prefixes. */
  private static String suggestKeys(String key) {
    List<String> keys = ALL.stream().map(Setting::key).toList();
    List<String> related =
        keys.stream().filter(known -> getPrefix(known).equals(getPrefix(key))).toList();
    return "; expected one of "
        + (related.isEmpty()
            ? keys.stream().map(known -> getPrefix(known) + ".*").distinct().toList()
            : related);
  }

  private static String getPrefix(String key) {
    return key.split("\\.", 2)[0];
  }
}
