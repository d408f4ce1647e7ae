package io.lazyrep.core.admin;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The views in the schema {@code lazyrep}, which a dispatcher answers without a replica. */
public enum StatusView {
  NODES,
  THROUGHPUT,
  CONFLICTS;

  /** The SQL types, whose values are String, Long, Double and Boolean. */
  public enum Type {
    TEXT,
    BIGINT,
    DOUBLE,
    BOOLEAN
  }

  public record Column(String name, Type type) {}

  /** Collects the rows of the views. */
  @FunctionalInterface
  public interface Source {
    /** Does not block. A row maps column names to values, and omits those that are NULL. */
    CompletableFuture<List<Map<String, Object>>> fetchRows(StatusView view);
  }

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public List<Column> listColumns() {
    return switch (this) {
      case NODES ->
          List.of(
              new Column("id", Type.TEXT),
              new Column("role", Type.TEXT),
              new Column("state", Type.TEXT),
              new Column("host", Type.TEXT),
              new Column("is_leader", Type.BOOLEAN),
              new Column("applied_version", Type.BIGINT),
              new Column("lag_versions", Type.BIGINT),
              new Column("detail", Type.TEXT));
      case THROUGHPUT ->
          List.of(
              new Column("dispatcher", Type.TEXT),
              new Column("commits_per_second", Type.DOUBLE),
              new Column("errors_per_second", Type.DOUBLE),
              new Column("p99_ms", Type.DOUBLE),
              new Column("start_delay_ms", Type.DOUBLE));
      case CONFLICTS ->
          List.of(
              new Column("table_name", Type.TEXT),
              new Column("conflicts", Type.BIGINT),
              new Column("conflicts_last_minute", Type.BIGINT),
              new Column("retried_last_minute", Type.BIGINT));
    };
  }
}
