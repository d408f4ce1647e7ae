-- What lets many client sessions share the backends of one server. Everything is in pg_catalog,
-- which pg_dump skips. These functions run with the caller's rights and search path, so their
-- bodies are either bound at creation or fully qualified.

-- Adds the prefix "lazyrep_" to each built-in function called function_name, unless an earlier
-- engine start has done so.
CREATE OR REPLACE FUNCTION lazyrep_internal.rename_built_in(function_name name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  signature text;
BEGIN
  FOR signature IN
    SELECT p.oid::regprocedure FROM pg_proc p JOIN pg_language l ON l.oid = prolang
    WHERE proname = function_name AND p.oid < 10000 AND lanname <> 'plpgsql'
  LOOP
    EXECUTE format('ALTER FUNCTION %s RENAME TO %I', signature, 'lazyrep_' || function_name);
  END LOOP;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_raise(sql_state text, message text, hint text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  RAISE USING ERRCODE = sql_state, MESSAGE = message, HINT = hint;
END $$;

-- Settings --------------------------------------------------------------------------------------
-- Every client transaction is rolled back, and its SET with it. PostgreSQL does not tell SET from
-- SET LOCAL before a commit, so assignments are journaled in a setting, which follows savepoints.
-- The journal is a JSON object: "S<name>" is the session value or null after a reset, "L<name>" is
-- the last assigned value, and "S*" marks RESET ALL. "R<name>" tells whether a routine has assigned
-- that value locally, so that the end of a SET clause can have reverted it; it is null for a session
-- value. "V<name>" is the value of all local assignments, or null if they differ. "Orole" is the id
-- of the role in "Srole". A client that forges the journal changes only its own settings, with its own rights.

SELECT lazyrep_internal.rename_built_in('set_config');

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_get_setting_journal() RETURNS jsonb LANGUAGE sql STABLE
RETURN coalesce(nullif(current_setting('lazyrep_internal.setting_journal', true), ''), '{}')::jsonb;

-- Refuses the values under which the dispatcher and the server would read a statement differently.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_check_settings() RETURNS void LANGUAGE sql
RETURN CASE
  WHEN current_setting('standard_conforming_strings') = 'off' THEN
    lazyrep_raise('0A000', 'standard_conforming_strings = off is not supported',
                  'Write strings with backslash escapes as E''...''.')
  WHEN current_setting('client_encoding')
       IN ('SJIS', 'SHIFT_JIS_2004', 'BIG5', 'GBK', 'UHC', 'GB18030', 'JOHAB') THEN
    lazyrep_raise('0A000', 'client encodings whose multibyte characters contain ASCII bytes are not supported',
                  'Use UTF8.')
  WHEN current_setting('default_transaction_isolation') = 'serializable' THEN
    lazyrep_raise('0A000', 'SERIALIZABLE is not supported',
                  'Use REPEATABLE READ, with SELECT ... FOR UPDATE on the rows that a decision depends on.')
END;

-- Returns the id of the role that the parameter "role" names, or null for "none".
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_get_assigned_role() RETURNS text LANGUAGE sql STABLE
RETURN to_regrole(quote_ident(nullif(current_setting('role'), 'none')))::oid::text;

-- SET ROLE for the role role_id, whatever its name is now.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_assume_role(role_id oid, is_local boolean) RETURNS text LANGUAGE sql
RETURN CASE WHEN to_regrole(quote_ident(pg_get_userbyid(role_id)))::oid = role_id
  THEN lazyrep_set_config('role', pg_get_userbyid(role_id), is_local)
  ELSE lazyrep_raise('42501', 'the current role of this session was dropped',
                     'Begin the next transaction with SET ROLE or RESET ROLE.')::text END;

DROP FUNCTION IF EXISTS pg_catalog.lazyrep_add_journal_entry(text, boolean, boolean);
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_add_journal_entry(
  name text, is_local boolean, is_reset boolean, context text)
RETURNS jsonb LANGUAGE sql STABLE
RETURN lazyrep_get_setting_journal()
  || jsonb_build_object('L' || lower(name), current_setting(name, true),
                        'R' || lower(name), CASE WHEN is_local THEN strpos(context, E'\n') > 0 END)
  || CASE WHEN is_local THEN jsonb_build_object('V' || lower(name), CASE
            WHEN (lazyrep_get_setting_journal() -> ('V' || lower(name)) = to_jsonb(current_setting(name, true)))
              IS NOT FALSE THEN current_setting(name, true) END)
          ELSE jsonb_build_object('S' || lower(name),
                                  CASE WHEN NOT is_reset THEN current_setting(name, true) END) END
  || CASE WHEN lower(name) = 'role' AND NOT is_local THEN jsonb_build_object('Orole', lazyrep_get_assigned_role())
          ELSE '{}' END;

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_record_setting(name text, is_local boolean, is_reset boolean)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  context pg_catalog.text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  PERFORM pg_catalog.lazyrep_check_settings(),
          pg_catalog.lazyrep_set_config(
            'lazyrep_internal.setting_journal',
            pg_catalog.lazyrep_add_journal_entry(name, is_local, is_reset, context)::pg_catalog.text, true);
  -- Unlike the journal, the notice and a new custom parameter outlast a rollback.
  RAISE INFO USING ERRCODE = 'LZ101',
    MESSAGE = pg_catalog.encode(pg_catalog.convert_to(pg_catalog.lower(name), 'UTF8'), 'hex');
  RETURN pg_catalog.current_setting(name, true);
END $$;

-- The agent refuses it for a startup parameter, whose value a shared backend does not know.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_report_reset(name text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RAISE INFO USING ERRCODE = 'LZ101',
    MESSAGE = pg_catalog.encode(pg_catalog.convert_to(pg_catalog.lower(name), 'UTF8'), 'hex');
  RETURN name;
END $$;

CREATE OR REPLACE FUNCTION pg_catalog.set_config(setting_name text, new_value text, is_local boolean)
RETURNS text LANGUAGE sql
RETURN CASE
  WHEN starts_with(setting_name, 'lazyrep') THEN lazyrep_set_config(setting_name, new_value, is_local)
  WHEN lower(setting_name) = 'transaction_isolation' THEN
    CASE WHEN lower(new_value) = 'serializable'
         THEN lazyrep_raise('0A000', 'SERIALIZABLE is not supported',
                            'Use REPEATABLE READ, with SELECT ... FOR UPDATE on the rows that a decision depends on.')::text
         -- A reset would bypass the server's check that the level is unchanged.
         WHEN new_value IS NULL THEN current_setting(setting_name)
         ELSE lazyrep_set_config(
           setting_name, regexp_replace(new_value, '^read uncommitted$', 'read committed', 'i'), true) END
  WHEN lazyrep_set_config(setting_name, new_value, is_local) IS NULL THEN NULL
  -- Only the login is a valid value, so its effect is to end the role, with the same scope.
  WHEN lower(setting_name) = 'session_authorization' THEN
    CASE WHEN lazyrep_record_setting(CASE WHEN new_value IS NULL THEN lazyrep_report_reset('role') ELSE 'role' END,
                                     coalesce(is_local, false), new_value IS NULL) IS NOT NULL
         THEN current_setting(setting_name) END
  ELSE
    lazyrep_record_setting(
      CASE WHEN new_value IS NULL THEN lazyrep_report_reset(setting_name) ELSE setting_name END,
      coalesce(is_local, false), new_value IS NULL)
END;

-- The notice tells the agent that the backend's generator is seeded, whatever has made the call.
SELECT lazyrep_internal.rename_built_in('setseed');
CREATE OR REPLACE FUNCTION pg_catalog.setseed(double precision) RETURNS void LANGUAGE plpgsql STRICT AS $$
BEGIN
  PERFORM pg_catalog.lazyrep_setseed($1), pg_catalog.lazyrep_record_setting('seed', true, false);
END $$;

-- Tells the agent that the backend can have accessed a temporary relation, which fixes its temp_buffers.
-- A command that fills its new table can fail before its end.
CREATE OR REPLACE FUNCTION lazyrep_internal.report_local_buffers() RETURNS event_trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_my_temp_schema() <> 0 OR TG_TAG IN ('CREATE TABLE AS', 'SELECT INTO') THEN
    PERFORM lazyrep_record_setting('lazyrep_internal.local_buffers', true, false);
  END IF;
END $$;

DO $$
DECLARE
  event text;
BEGIN
  FOREACH event IN ARRAY ARRAY['ddl_command_start', 'ddl_command_end'] LOOP
    CONTINUE WHEN 'lazyrep_buffers_' || event IN (SELECT evtname FROM pg_event_trigger);
    EXECUTE format($sql$CREATE EVENT TRIGGER %I ON %I
      WHEN TAG IN ('CREATE TABLE', 'CREATE SEQUENCE', 'CREATE TABLE AS', 'SELECT INTO')
      EXECUTE FUNCTION lazyrep_internal.report_local_buffers()$sql$, 'lazyrep_buffers_' || event, event);
  END LOOP;
END $$;

-- The built-in rule still calls the renamed function.
CREATE OR REPLACE RULE pg_settings_u AS ON UPDATE TO pg_catalog.pg_settings
WHERE new.name = old.name DO SELECT set_config(old.name, new.setting, false);

CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_wrote_temporary_table() RETURNS boolean LANGUAGE sql STABLE
RETURN EXISTS (
  SELECT FROM pg_lock_status() JOIN pg_class ON pg_class.oid = relation
  WHERE pid = lazyrep_pg_backend_pid() AND relnamespace = pg_my_temp_schema() AND mode <> 'AccessShareLock');

-- The calls of user routines since the backend last reported its statistics, which it does only
-- between transactions. A routine that this transaction has defined gets a negative id.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_count_routine_calls()
RETURNS TABLE (routine_id bigint, call_count bigint) LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT CASE WHEN lazyrep_internal.is_own_row(tableoid, ctid, xmin) THEN -oid::bigint ELSE oid::bigint END,
         pg_stat_get_xact_function_calls(oid)
  FROM pg_proc
  WHERE oid >= 16384 AND pg_stat_get_xact_function_calls(oid) > 0
    AND pronamespace NOT IN (
      'pg_catalog'::regnamespace, 'lazyrep_internal'::regnamespace, 'lazyrep_private'::regnamespace);
END;

-- Returns the temporary schema, a dot and a hash of its definitions, or null if it is empty. The
-- locks tell the changes of tables.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_describe_temporary_objects() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (
    SELECT pg_my_temp_schema()::regnamespace || '.' || md5(string_agg(concat(objid, ARRAY(
        SELECT xmin::text FROM pg_proc WHERE oid = objid
        UNION ALL SELECT xmin::text FROM pg_type WHERE oid = objid
        UNION ALL SELECT xmin::text FROM pg_operator WHERE oid = objid
        UNION ALL SELECT xmin::text FROM pg_enum WHERE enumtypid = objid
        UNION ALL SELECT xmin::text FROM pg_constraint WHERE conrelid = 0 AND contypid = objid
        UNION ALL SELECT xmin::text FROM pg_description WHERE objoid = objid
        UNION ALL SELECT relacl::text FROM pg_class WHERE oid = objid
        ORDER BY 1)), ',' ORDER BY objid))
    FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = pg_my_temp_schema());
END $$;

-- Returns the journal and these entries:
--   "C<name>"  the current value of each of the comma-separated names
--   "X<name>"  the assigned parameters of extensions, if C code may have assigned one
--   "I"        if the isolation level is not REPEATABLE READ
--   "N"        if the transaction has defined or can have fired a rule with NOTIFY
--   "P"        identifies the held cursors and temporary objects
--   "T"        if the transaction has written a temporary table
--   "U"        the id of the current role, unless that is the login
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_get_session_state(names bytea)
RETURNS TABLE (key bytea, value bytea) LANGUAGE sql STABLE
BEGIN ATOMIC
  SELECT convert_to(entry.key, 'UTF8'), convert_to(entry.value, 'UTF8')
  FROM (
    SELECT * FROM jsonb_each_text(lazyrep_get_setting_journal())
    UNION ALL
    SELECT 'C' || name, current_setting(name, true)
    FROM string_to_table(convert_from(names, 'UTF8'), ',') AS name
    UNION ALL
    SELECT 'X' || lower(name), current_setting(name) FROM pg_show_all_settings()
    WHERE source = 'session' AND strpos(name, '.') > 0 AND EXISTS (
      SELECT FROM pg_proc
      WHERE oid >= 16384 AND provolatile = 'v' AND probin !~ '(pgcrypto|uuid-ossp|pg_walinspect|pageinspect)$'
        AND pg_stat_get_xact_function_calls(oid) > 0)
    UNION ALL
    SELECT 'N', NULL FROM pg_rewrite
    WHERE oid >= 16384 AND CASE WHEN ev_type <> '1' AND ev_enabled <> 'D'
      THEN strpos(ev_action::text, ':utilityStmt {') > 0 AND ev_class IN (
        SELECT relation FROM pg_lock_status()
        WHERE pid = lazyrep_pg_backend_pid() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')) END
    UNION ALL
    SELECT 'U', lazyrep_get_assigned_role() WHERE current_setting('role') <> 'none'
    UNION ALL
    SELECT 'I', NULL WHERE current_setting('transaction_isolation') <> 'repeatable read'
    UNION ALL
    SELECT 'P', concat(
      (SELECT string_agg(concat(name, extract(epoch FROM creation_time)), ',' ORDER BY name)
       FROM pg_cursor() WHERE is_holdable),
      CASE WHEN pg_my_temp_schema() <> 0 THEN lazyrep_describe_temporary_objects() END)
    UNION ALL
    SELECT 'T', NULL WHERE CASE WHEN pg_my_temp_schema() <> 0 THEN lazyrep_wrote_temporary_table() END
  ) AS entry;
END;

-- The engine's own portals are no cursors of the session. The comment is that of redeclare_cursor.
CREATE OR REPLACE VIEW pg_catalog.pg_cursors AS
SELECT name,
  coalesce(convert_from(decode(substring(statement, '/\* lazyrep:stored ([0-9a-f]+) \*/$'), 'hex'), 'UTF8'), statement)
    COLLATE "default" AS statement,
  is_holdable, is_binary, is_scrollable, creation_time
FROM pg_cursor() WHERE name NOT IN ('', 'lazyrep:internal');

-- Statement analysis ----------------------------------------------------------------------------

-- Sends each rewritten query tree of this transaction to the client, and not to the server log.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_report_query_trees() RETURNS void
LANGUAGE sql SECURITY DEFINER
BEGIN ATOMIC
  SELECT lazyrep_set_config(name, value, true)
  FROM (VALUES ('log_min_messages', 'fatal'), ('client_min_messages', 'log'), ('lock_timeout', '100ms'),
               ('debug_pretty_print', 'off'), ('debug_print_rewritten', 'on')) AS setting (name, value);
END;

-- Returns the value of the word now, today, tomorrow or yesterday at byte word_offset of definition,
-- which follows the name in a PREPARE. Returns null unless the server reads the word as a date or
-- time, which a misspelling shows.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_resolve_relative_time(
  parameter_types oid[], definition bytea, word_offset int) RETURNS text
LANGUAGE plpgsql SET client_min_messages = error AS $$
BEGIN
  EXECUTE pg_catalog.concat(
    'PREPARE "lazyrep:probe"',
    (SELECT pg_catalog.concat('(', pg_catalog.string_agg(
              CASE id WHEN 0 THEN 'unknown' ELSE pg_catalog.format_type(id, -1) END, ',' ORDER BY index), ')')
     FROM pg_catalog.unnest(parameter_types) WITH ORDINALITY AS types (id, index)
     HAVING pg_catalog.count(*) > 0),
    pg_catalog.convert_from(pg_catalog.set_byte(definition, word_offset, pg_catalog.ascii('x')),
                            pg_catalog.pg_client_encoding()));
  DEALLOCATE "lazyrep:probe";
  RETURN NULL;
EXCEPTION
  WHEN invalid_datetime_format THEN
    RETURN CASE pg_catalog.lower(pg_catalog.encode(pg_catalog.substr(definition, word_offset + 1, 3), 'escape'))
      WHEN 'now' THEN pg_catalog.to_char(pg_catalog.now(), 'YYYY-MM-DD HH24:MI:SS.USTZH:TZM')
      WHEN 'tod' THEN pg_catalog.to_char(current_date, 'YYYY-MM-DD')
      WHEN 'tom' THEN pg_catalog.to_char(current_date + 1, 'YYYY-MM-DD')
      WHEN 'yes' THEN pg_catalog.to_char(current_date - 1, 'YYYY-MM-DD') END;
  -- The word is a label of an enum, or a part of another type's value.
  WHEN data_exception OR syntax_error_or_access_rule_violation OR integrity_constraint_violation THEN
    RETURN NULL;
END $$;

-- Refusals --------------------------------------------------------------------------------------

-- Each function is replaced by one that only the agent can use.
DO $$
DECLARE
  target record;
BEGIN
  FOR target IN
    SELECT pg_get_function_identity_arguments(p.oid) AS argument_types, original.name AS proname,
           refusal.message, refusal.hint,
           pg_get_function_arguments(p.oid) AS arguments, pg_get_function_result(p.oid) AS result,
           (SELECT string_agg('$' || n, ', ') FROM generate_series(1, p.pronargs) AS n) AS parameters
    FROM (VALUES
      ('{lo_creat,lo_create,lo_from_bytea}'::name[],
       'large objects are not replicated', 'Use a bytea column.'),
      ('{pg_logical_emit_message}', 'the change stream has no logical messages', 'Insert into a published table.')
    ) AS refusal (names, message, hint)
    CROSS JOIN unnest(refusal.names) AS original (name)
    JOIN pg_proc p ON p.proname IN (original.name, 'lazyrep_' || original.name) AND p.oid < 10000
  LOOP
    PERFORM lazyrep_internal.rename_built_in(target.proname);
    EXECUTE format('REVOKE ALL ON FUNCTION pg_catalog.%I(%s) FROM PUBLIC',
                   'lazyrep_' || target.proname, target.argument_types);
    EXECUTE format(
      'CREATE OR REPLACE FUNCTION pg_catalog.%I(%s) RETURNS %s LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS %L',
      target.proname, target.arguments, target.result,
      format($body$BEGIN
               IF current_setting('is_superuser') = 'off' THEN
                 RAISE feature_not_supported USING MESSAGE = %L, HINT = %L;
               END IF;
               RETURN %I(%s);
             END$body$, target.message, target.hint, 'lazyrep_' || target.proname, target.parameters));
  END LOOP;
END $$;

-- No backend listens, so the original would return no row.
SELECT lazyrep_internal.rename_built_in('pg_listening_channels');
CREATE OR REPLACE FUNCTION pg_catalog.pg_listening_channels() RETURNS SETOF text LANGUAGE plpgsql AS $$
BEGIN
  RAISE feature_not_supported USING MESSAGE = 'only the dispatcher knows the channels of a session',
    HINT = 'Track the channels in the application.';
END $$;

-- It would show other sessions' statements, and the names of the agent's.
REVOKE ALL ON FUNCTION pg_catalog.pg_prepared_statement() FROM PUBLIC;
