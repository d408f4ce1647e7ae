-- Makes the server send a LOG message for each statement that a routine parses, with the statement's
-- text as its context. See NestedStatementTrace.java.

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_current_setting(text, boolean) RETURNS text
LANGUAGE internal STABLE STRICT PARALLEL SAFE AS 'show_config_by_name_missing_ok';

-- Hides the trace's message level. For another constant name, the planner reduces it to the original.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_get_client_setting(name text, missing_ok boolean) RETURNS text
LANGUAGE sql STABLE PARALLEL SAFE
RETURN CASE WHEN lower(name COLLATE "C") = 'client_min_messages'
        AND lazyrep_current_setting('log_parser_stats', false) = 'on'
        AND lazyrep_current_setting(name, missing_ok) = 'log'
    THEN coalesce(nullif(lazyrep_current_setting('lazyrep_internal.client_level', true), ''), 'log')
    ELSE lazyrep_current_setting(name, missing_ok) END;

-- The executor would call the built-in code of these object ids, but the planner inlines their bodies
-- first. It always does, because they are not strict and use each argument once.
CREATE OR REPLACE FUNCTION pg_catalog.current_setting(text) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN lazyrep_get_client_setting($1, false);
CREATE OR REPLACE FUNCTION pg_catalog.current_setting(text, boolean) RETURNS text
LANGUAGE sql STABLE PARALLEL SAFE COST 1
RETURN lazyrep_get_client_setting($1, $2);

-- Returns the value of client_min_messages that the client expects.
CREATE OR REPLACE FUNCTION lazyrep_internal.start_trace() RETURNS text
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    client_level text := lazyrep_current_setting('client_min_messages', false);
BEGIN
    IF client_level ~ '^(log|debug)' THEN
        IF current_setting('log_parser_stats')::boolean THEN
            RETURN current_setting('lazyrep_internal.client_level');
        END IF;
    ELSE
        SET LOCAL client_min_messages = log;
    END IF;
    PERFORM lazyrep_set_config('lazyrep_internal.client_level', client_level, true);
    PERFORM lazyrep_internal.store_sequence_scans();
    SET LOCAL log_min_messages = fatal;
    SET LOCAL log_parser_stats = on;
    RETURN client_level;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.stop_trace() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('log_parser_stats')::boolean THEN
        SET LOCAL log_parser_stats = off;
        PERFORM lazyrep_internal.check_sequence_reads();
        SET LOCAL log_min_messages TO DEFAULT;
        -- Any other value is an assignment of the client.
        IF lazyrep_current_setting('client_min_messages', false) = 'log' THEN
            PERFORM lazyrep_set_config('client_min_messages',
                current_setting('lazyrep_internal.client_level'), true);
        END IF;
    END IF;
END $$;

-- Hides the trace's own assignments.
CREATE OR REPLACE VIEW pg_catalog.pg_settings AS
SELECT name,
    CASE WHEN name NOT IN ('client_min_messages', 'log_min_messages', 'log_parser_stats')
            OR current_setting('log_parser_stats') = 'off' THEN setting
        WHEN name = 'client_min_messages' AND setting = 'log'
            THEN coalesce(nullif(current_setting('lazyrep_internal.client_level', true), ''), setting)
        WHEN name = 'client_min_messages' THEN setting
        ELSE reset_val END AS setting,
    unit, category, short_desc, extra_desc, context, vartype, source, min_val, max_val, enumvals,
    boot_val, reset_val, sourcefile, sourceline, pending_restart
FROM pg_show_all_settings();
