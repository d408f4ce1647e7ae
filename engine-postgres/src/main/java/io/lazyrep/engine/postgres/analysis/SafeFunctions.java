package io.lazyrep.engine.postgres.analysis;

/**
 * The list of functions that read no user table, change no state, and call only the code of their
 * arguments' types. A declared volatility is trusted only in PostgreSQL's own code.
 */
final class SafeFunctions {
  /** A condition on {@code pg_proc p}: C code of a contrib module that keeps no state. */
  static final String IS_IN_KNOWN_LIBRARY =
      """
      (p.prolang = (SELECT oid FROM pg_language WHERE lanname = 'internal')
        OR p.prolang = (SELECT oid FROM pg_language WHERE lanname = 'c') AND p.probin ~
          '^(\\$libdir/)?(citext|hstore|ltree|pg_trgm|btree_gin|btree_gist|cube|seg|_int|fuzzystrmatch|pgcrypto|unaccent|uuid-ossp)$')
      """;

  /** Returns the object ids from $1 on, and whether each can read the definition of a relation. */
  static final String QUERY =
      """
      SELECT p.oid::int8, reads_catalog FROM pg_proc p, LATERAL (
        SELECT p.oid < 16384 AND p.provolatile = 's' AND (p.proname IN (
            'format_type', 'obj_description', 'col_description', 'pg_get_expr', 'pg_get_indexdef',
            'pg_get_constraintdef', 'pg_get_serial_sequence')
          OR p.proname ~ '^(has_\\w+_privilege|pg_\\w+_is_visible|to_reg\\w+)$')) flag (reads_catalog)
      WHERE p.oid >= $1::int8::oid AND CASE
        WHEN p.oid >= 16384 THEN p.prokind = 'f' AND p.provolatile = 'i' AND %s
        WHEN p.provolatile = 'i' THEN true
        WHEN p.provolatile = 'v' THEN p.proname IN (
          'random', 'random_normal', 'gen_random_uuid', 'uuidv4', 'uuidv7', 'clock_timestamp',
          'timeofday', 'pg_sleep', 'pg_sleep_for', 'pg_sleep_until', 'bernoulli', 'system',
          'pg_is_in_recovery')
        ELSE p.oid IN (SELECT oprcode FROM pg_operator WHERE oid < 16384
                       UNION ALL SELECT castfunc FROM pg_cast WHERE oid < 16384)
          OR p.proname IN (
            'now', 'transaction_timestamp', 'statement_timestamp', 'age', 'date_part', 'extract',
            'date_trunc', 'date_add', 'date_subtract', 'timezone', 'overlaps', 'in_range',
            'make_timestamptz', 'timestamptz', 'generate_series', 'to_char', 'to_date',
            'to_timestamp', 'to_number', 'concat', 'concat_ws', 'format', 'quote_literal',
            'quote_nullable', 'length', 'convert', 'convert_from', 'convert_to', 'array_to_string',
            'array_to_json', 'row_to_json', 'to_json', 'to_jsonb', 'to_tsvector', 'to_tsquery',
            'plainto_tsquery', 'phraseto_tsquery', 'websearch_to_tsquery', 'ts_headline',
            'enum_first', 'enum_last', 'enum_range', 'pg_typeof', 'pg_column_size', 'version',
            'current_setting', 'pg_show_all_settings', 'current_database', 'current_schema',
            'current_schemas', 'current_user', 'session_user',
            'shobj_description', 'pg_has_role',
            'pg_encoding_to_char', 'pg_client_encoding', 'pg_my_temp_schema',
            'pg_is_other_temp_schema', 'pg_get_userbyid')
          OR p.proname ~ '^jsonb?_(agg|build|object|path|populate|to)' OR reads_catalog
        END
      """
          .formatted(IS_IN_KNOWN_LIBRARY);

  private SafeFunctions() {}
}
