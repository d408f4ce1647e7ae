package io.lazyrep.engine.postgres.schema;

import java.util.HashMap;
import java.util.Map;

/** The settings under which the agent's SQL gives the same result on every replica. */
public final class SessionSettings {
  /** The startup parameter that tells a client connection of the agent from a direct one. */
  public static final String IS_AGENT = "lazyrep_internal.is_agent";

  /** The startup parameter from which exported-snapshots.sql takes the replica's id. */
  public static final String REPLICA_ID = "lazyrep_internal.replica_id";

  /** The settings that the text form of a value depends on. */
  public static final Map<String, String> OUTPUT =
      Map.ofEntries(
          Map.entry("TimeZone", "UTC"),
          Map.entry("DateStyle", "ISO, MDY"),
          Map.entry("IntervalStyle", "postgres"),
          Map.entry("extra_float_digits", "3"),
          Map.entry("bytea_output", "hex"),
          Map.entry("lc_monetary", "C"),
          Map.entry("xmloption", "content"),
          Map.entry("array_nulls", "on"),
          Map.entry("quote_all_identifiers", "off"),
          Map.entry("standard_conforming_strings", "on"));

  private SessionSettings() {}

  /**
   * Returns the startup parameters of the sessions that apply or read row images. They override
   * what the owner has stored with {@code ALTER DATABASE}.
   */
  public static Map<String, String> createAgentSettings() {
    Map<String, String> settings = new HashMap<>(OUTPUT);
    settings.put("session_replication_role", "replica");
    settings.put("client_min_messages", "error");
    settings.put("transform_null_equals", "off");
    settings.put("check_function_bodies", "on");
    settings.put("exit_on_error", "off");
    settings.put("row_security", "on");
    settings.put("synchronous_commit", "off");
    settings.put("default_tablespace", "");
    settings.put("jit", "off");
    settings.put("enable_indexscan", "on");
    settings.put("enable_tidscan", "on");
    settings.put("enable_nestloop", "on");
    return settings;
  }

  /** Like {@link #createAgentSettings}, with the plans that {@code RowStatements} relies on. */
  public static Map<String, String> createApplierSettings(int fillfactor) {
    Map<String, String> settings = createAgentSettings();
    settings.put("lazyrep_internal.fillfactor", Integer.toString(fillfactor));
    // In a deadlock with a client's transaction, the client's backend must detect it first.
    settings.put("deadlock_timeout", "1h");
    settings.put("enable_seqscan", "off");
    settings.put("enable_bitmapscan", "off");
    settings.put("plan_cache_mode", "force_generic_plan");
    // The prefetcher starts and stops by the time that these sessions spend in reads.
    settings.put("track_io_timing", "on");
    return settings;
  }
}
