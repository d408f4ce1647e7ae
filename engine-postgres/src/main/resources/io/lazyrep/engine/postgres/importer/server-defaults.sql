-- Sets the variable server_defaults to what the server's configuration gives each session. The value
-- is null if a default of this connection hides it, and this user cannot read the files.
RESET ALL;
SELECT pg_catalog.json_agg(s) AS initial_settings
FROM (SELECT name, setting, source, context FROM pg_catalog.pg_settings) s \gset
@SESSION_SETTINGS@;

SELECT has_table_privilege('pg_file_settings', 'SELECT')
  AND has_function_privilege('pg_show_all_file_settings()', 'EXECUTE') AS can_read_files, '{}' AS file_settings \gset
\if :can_read_files
  SELECT coalesce(jsonb_object_agg(lower(name), setting ORDER BY seqno), '{}') AS file_settings
  FROM pg_file_settings WHERE error IS NULL \gset
\endif

-- The server's command line overrides the files. postmaster.opts has each argument in double quotes.
SELECT has_function_privilege('pg_read_file(text, bigint, bigint, boolean)', 'EXECUTE') AS can_read_options \gset
\if :can_read_options
  SELECT :'file_settings'::jsonb
    || coalesce(jsonb_object_agg(lower(replace(parts[1], '-', '_')), parts[2] ORDER BY ordinal), '{}') AS file_settings
  FROM regexp_matches(pg_read_file('postmaster.opts', 0, 1000000, true),
    '"(?:-c" "|-c|--)([^="]+)=((?:[^"]|"(?! "|[[:space:]]*$))*)"', 'g') WITH ORDINALITY arguments (parts, ordinal) \gset
\endif

WITH builtin AS (
  SELECT *, source IN ('configuration file', 'command line', 'environment variable') AS is_visible
  FROM json_to_recordset(:'initial_settings') s (name text, setting text, source text, context text))
SELECT coalesce(json_agg(defaults), '[]') AS server_defaults FROM (
  SELECT 0, name, CASE WHEN is_visible THEN setting ELSE value END,
    -- The categories of pg_settings cannot select these, because the server translates them.
    name ~* ('^(array_nulls|backslash_quote|bytea_output|check_function_bodies|client_min_messages|createrole_self_grant'
      '|datestyle|default_t|extra_float_digits|gin_fuzzy|idle_|intervalstyle|lc_|lock_timeout|quote_all|row_security'
      '|search_path|standard_conforming|statement_timeout|timezone|transform_null_equals|xml)|[.]')
  FROM builtin LEFT JOIN json_each_text(:'file_settings') ON key = lower(name)
  WHERE context IN ('user', 'superuser') AND name !~ '^(client_encoding|application_name|log_)' AND (is_visible
    -- A stored DateStyle can override only a part of the server's.
    OR ((source IN ('user', 'database user', 'client') OR name = 'DateStyle' AND source <> 'default')
      AND (value IS NOT NULL OR NOT :'can_read_files')))
  UNION ALL
  -- pg_settings omits the custom settings of applications.
  SELECT 0, key, value, true FROM json_each_text(:'file_settings')
  WHERE key LIKE '%.%' AND key NOT IN (SELECT lower(name) FROM builtin)
) defaults (setrole, setting_name, setting_value, affects_results) \gset
