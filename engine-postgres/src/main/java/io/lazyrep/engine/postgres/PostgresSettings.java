package io.lazyrep.engine.postgres;

import io.lazyrep.core.config.Setting;
import java.util.List;

/** The settings of the PostgreSQL engine. */
public final class PostgresSettings {
  public static final Setting<String> BIN_DIRECTORY =
      Setting.ofString(
          "postgres.bin_directory",
          "",
          "The directory of the postgres and initdb programs. Empty selects the one on PATH, or"
              + " else the newest installed version.");

  public static final Setting<Integer> SHARED_BUFFERS_MB =
      Setting.ofInt(
          "postgres.shared_buffers_mb",
          512,
          16,
          "The server's buffer cache. Only the part that holds data uses memory.");

  public static final Setting<Integer> MAX_WAL_SIZE_MB =
      Setting.ofInt(
          "postgres.max_wal_size_mb",
          1024,
          64,
          "The write-ahead log size that starts a checkpoint. It bounds crash recovery.");

  public static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt(
          "postgres.max_connections",
          200,
          4,
          "The limit of open client transactions plus pinned sessions on one replica.");

  public static final List<Setting<?>> ALL =
      List.of(BIN_DIRECTORY, SHARED_BUFFERS_MB, MAX_WAL_SIZE_MB, MAX_CONNECTIONS);

  private PostgresSettings() {}
}
