-- The functions of the applier's session. It is a superuser's, so whatever can reach a client's
-- code runs through run_as.

-- Earlier releases have installed these functions.
DO $$
DECLARE
    function_id regprocedure;
BEGIN
    FOR function_id IN
        SELECT to_regprocedure('lazyrep_internal.' || signature) FROM unnest(ARRAY[
            'complete_index_build(text)', 'extract_row_locks(bytea, text, pg_lsn[], boolean)',
            'is_locked_by(xid, xid[], xid)', 'scan_locked_rows(oid, xid[], xid)',
            'lock_read_table(bytea, bytea)', 'list_unprotected_reads(boolean)', 'list_row_lock_relations(boolean)',
            'has_fallible_expressions(oid)', 'is_plain_creation(oid[])', 'is_server_error(text)',
            'may_interrupt_dml(text)', 'remove_dead_rows(regclass)', 'require_lossless_text(anyelement, text)',
            'run_as_owner(oid, text, anyelement, boolean)',
            'run_as_owner(oid, text, anyelement, boolean, boolean)']) signature
    LOOP
        CONTINUE WHEN function_id IS NULL;
        EXECUTE format('ALTER EXTENSION plpgsql DROP FUNCTION %1$s; DROP FUNCTION %1$s', function_id);
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.raise_missing_row(table_name text) RETURNS tid
LANGUAGE plpgsql AS $$
BEGIN
    RAISE no_data_found USING MESSAGE = format('table %s lacks a row that the log changes', table_name);
END $$;

-- A log of format 1 to 3 can name a row by the generated key that its origin has computed, in a time
-- zone that the log omits. Returns the row whose key_columns have the values of `key` in any time
-- zone, or NULL. Fails if several rows do.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_row_in_any_time_zone(
    table_id regclass, key_columns text[], key record) RETURNS tid
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET timezone = 'UTC' AS $$
DECLARE
    query text;
    zone_name text;
    zone_rows tid[];
    found_rows tid[];
BEGIN
    SELECT format('SELECT array_agg(ctid) FROM ONLY %s WHERE textin(record_out(ROW(%s))) = textin(record_out($1))',
        table_id, string_agg(CASE WHEN attgenerated = '' THEN quote_ident(attname)
            ELSE format('(%s)::%s', pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod)) END, ', ' ORDER BY ordinal))
    INTO query
    FROM unnest(key_columns) WITH ORDINALITY AS k (name, ordinal)
    JOIN pg_attribute ON attrelid = table_id AND attname = name
    LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum;
    FOR zone_name IN SELECT name FROM pg_timezone_names LOOP
        PERFORM set_config('timezone', zone_name, true);
        EXECUTE query INTO zone_rows USING key;
        found_rows := found_rows || zone_rows;
    END LOOP;
    RETURN (SELECT DISTINCT row_id FROM unnest(found_rows) row_id);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.raise_generated_difference() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    RAISE data_exception USING MESSAGE = 'a generated column has another value than on the origin';
END $$;

-- Returns the name of a SECURITY DEFINER function that runs a statement as role_id. Unlike after
-- SET ROLE, the code inside cannot return to the superuser. The owner is set in pg_proc alone, so
-- that the function does not prevent DROP ROLE.
CREATE OR REPLACE FUNCTION lazyrep_internal.prepare_runner(role_id oid) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    runner text := 'lazyrep_private.run_as_' || role_id;
BEGIN
    IF to_regproc(runner) IS NULL THEN
        EXECUTE format($definition$
            CREATE FUNCTION %s(statement text, argument anyelement, is_query boolean, login text)
            RETURNS bytea LANGUAGE plpgsql SECURITY DEFINER AS $body$
            DECLARE
                result pg_catalog.bytea;
            BEGIN
                IF is_query THEN
                    EXECUTE statement INTO result USING argument;
                ELSE
                    EXECUTE statement USING argument;
                END IF;
                RETURN result;
            END $body$
        $definition$, runner);
        PERFORM lazyrep_internal.hide_objects();
        UPDATE pg_proc SET proowner = role_id WHERE oid = runner::regproc;
    END IF;
    RETURN runner;
END $$;

-- Runs a statement under the given settings, and removes what it left in the session.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_as(
    role_id oid, settings jsonb, statement text, argument anyelement, is_query boolean)
RETURNS bytea LANGUAGE plpgsql AS $$
DECLARE
    -- The last argument changes the session user after the function's name has been resolved.
    runner_call text := format(
        'SELECT %s($1, $2, $3, pg_catalog.lazyrep_set_config(''session_authorization'', $4, true))',
        lazyrep_internal.prepare_runner(role_id));
    login text := coalesce(settings ->> 'session_authorization', pg_get_userbyid(role_id));
    result bytea;
BEGIN
    PERFORM lazyrep_set_config(key, value, true) FROM jsonb_each_text(settings)
    WHERE key NOT IN ('role', 'session_authorization');
    EXECUTE runner_call INTO result USING statement, argument, is_query, login;
    RESET ALL;
    RESET SESSION AUTHORIZATION;
    EXECUTE 'CLOSE ALL';
    DISCARD TEMP;
    RETURN result;
END $$;

-- The stored generated columns for which replicas always store the origin's values. They compute the
-- others, compare them with the origin's, and store those after a difference.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_copied_columns(table_id oid) RETURNS smallint[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(
        SELECT attnum FROM pg_attribute JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
        WHERE attrelid = table_id AND attgenerated = 's' AND NOT lazyrep_internal.is_repeatable(adbin));
END $$;

-- Whether an error is known to come from the state of the server, so that no other attempt can help. A
-- function can raise any SQLSTATE, which the first line of the error's context then shows.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_server_error(sql_state text, context text) RETURNS boolean
LANGUAGE sql AS $$
    SELECT sql_state ~ '^(08|40|5[378]|55P03|XX00[12])' AND split_part(context, E'\n', 1) !~ ' at RAISE$'
$$;

-- Whether an error is known to come from an expression or a constraint. Only then may a replica omit a
-- check or invalidate an index. The server reports a failed system call whose errno it does not list, such
-- as EDQUOT or EROFS, with XX000, 42501 or 42809. Extensions, and a GiST page whose keys do not fit, use XX000 too.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_expression_error(sql_state text, message text, context text)
RETURNS boolean LANGUAGE sql AS $$
    SELECT CASE WHEN split_part(context, E'\n', 1) ~ ' at RAISE$' THEN true
        WHEN sql_state ~ '^(XX000|42501|42809)$' AND message ~ '^could not .*: ' THEN false
        WHEN sql_state = 'XX000' THEN message !~ '^(tuple concurrently|cache lookup failed|could not open relation)'
        ELSE sql_state ~ '^(0[9A]|2|3|4[24]|54|55000|P0)' END
$$;

-- Whether the statement fails if index_id is the only index of its table that gets entries. It has no
-- effect.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_rejected_by_index(
    table_id oid, index_id oid, owner_id oid, settings jsonb, statement text, argument anyelement)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    has_succeeded boolean := false;
    context text;
BEGIN
    UPDATE pg_index SET indisready = false WHERE indrelid = table_id AND indexrelid <> index_id;
    PERFORM lazyrep_internal.invalidate_table(table_id);
    PERFORM lazyrep_internal.run_as(owner_id, settings, statement, argument, false);
    has_succeeded := true;
    RAISE 'rolling back';
EXCEPTION WHEN OTHERS OR assert_failure OR query_canceled THEN
    GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
    IF NOT lazyrep_internal.is_expression_error(SQLSTATE, SQLERRM, context) THEN
        RAISE;
    END IF;
    IF NOT has_succeeded AND NOT lazyrep_internal.can_blame_index(index_id, SQLSTATE) THEN
        RAISE;
    ELSIF NOT has_succeeded THEN
        RAISE WARNING 'index % rejects a committed row: %', index_id::regclass, SQLERRM;
    END IF;
    RETURN NOT has_succeeded;
END $$;

-- Applies rows that the origin has accepted, after an expression has rejected them here. The checks of
-- the table, its partition, its virtual columns and all domains are off meanwhile. If that is not
-- enough, the indexes that reject a row become invalid until REINDEX.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_unchecked(
    table_id oid, owner_id oid, settings jsonb, statement text, argument anyelement)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    saved record;
    domain_checks oid[] := ARRAY(
        SELECT oid FROM pg_constraint WHERE oid >= 16384 AND contypid <> 0 AND contype = 'c');
    not_null_columns smallint[] := ARRAY(
        SELECT attnum FROM pg_attribute WHERE attrelid = table_id AND attgenerated = 'v' AND attnotnull
        UNION SELECT conkey[1] FROM pg_constraint WHERE conrelid = table_id AND contype = 'n' AND NOT convalidated);
    statistics_ids oid[] := ARRAY(SELECT oid FROM pg_statistic_ext WHERE stxrelid = table_id);
    inlined_ids oid[] := ARRAY(
        SELECT p.oid FROM pg_index, LATERAL (VALUES (indexprs), (indpred)) trees (expression),
            lazyrep_internal.list_called_functions(expression) function_id JOIN pg_proc p ON p.oid = function_id
        WHERE indrelid = table_id AND p.oid >= 16384 AND proconfig IS NULL
            AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql'));
    index_ids oid[];
    rejecting_id oid;
    rebuilt_ids oid[] := '{}';
    context text;
BEGIN
    SELECT relchecks, relispartition INTO STRICT saved FROM pg_class WHERE oid = table_id;
    -- The planner evaluates the constant parts of their expressions.
    UPDATE pg_statistic_ext SET stxrelid = 0 WHERE oid = ANY (statistics_ids);
    -- The server inlines them for every write, also if their index is invalid. A setting prevents that.
    UPDATE pg_proc SET proconfig = '{jit=off}' WHERE oid = ANY (inlined_ids);
    UPDATE pg_constraint SET contype = 't' WHERE oid = ANY (domain_checks);
    UPDATE pg_attribute SET attnotnull = false WHERE attrelid = table_id AND attnum = ANY (not_null_columns);
    UPDATE pg_class SET relchecks = 0, relispartition = false WHERE oid = table_id;
    LOOP
        BEGIN
            PERFORM lazyrep_internal.run_as(owner_id, settings, statement, argument, false);
            EXIT;
        EXCEPTION WHEN OTHERS OR assert_failure OR query_canceled THEN
            GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
            -- The agent disables the pending indexes, and then repeats the batch.
            IF NOT lazyrep_internal.is_expression_error(SQLSTATE, SQLERRM, context) OR EXISTS (
                SELECT FROM lazyrep_internal.list_pending_indexes() WHERE indrelid = table_id AND indisready)
            THEN
                RAISE;
            END IF;
            index_ids := ARRAY(
                SELECT index_id
                FROM unnest(ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = table_id AND indisready)) index_id
                WHERE lazyrep_internal.is_rejected_by_index(
                    table_id, index_id, owner_id, settings, statement, argument));
            IF index_ids = '{}' THEN
                RAISE;
            END IF;
            FOREACH rejecting_id IN ARRAY index_ids LOOP
                -- The key of an aborted or deleted row can be the cause, also in an inner page after VACUUM.
                IF rejecting_id <> ALL (rebuilt_ids) AND lazyrep_internal.has_fallible_keys(rejecting_id) THEN
                    rebuilt_ids := array_append(rebuilt_ids, rejecting_id);
                    PERFORM lazyrep_internal.rebuild_or_invalidate_index(rejecting_id, settings);
                ELSE
                    PERFORM lazyrep_internal.invalidate_index(rejecting_id);
                END IF;
            END LOOP;
        END;
    END LOOP;
    UPDATE pg_attribute SET attnotnull = true WHERE attrelid = table_id AND attnum = ANY (not_null_columns);
    UPDATE pg_statistic_ext SET stxrelid = table_id WHERE oid = ANY (statistics_ids);
    UPDATE pg_proc SET proconfig = NULL WHERE oid = ANY (inlined_ids);
    UPDATE pg_constraint SET contype = 'c' WHERE oid = ANY (domain_checks);
    UPDATE pg_class SET relchecks = saved.relchecks, relispartition = saved.relispartition
    WHERE oid = table_id;
END $$;

-- The schemas of the types, collations and operators that the agent's statements on a table can name.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_named_schemas(table_id oid) RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(
        WITH indexes AS (
            SELECT * FROM pg_index WHERE indrelid = table_id
                OR indexrelid = ANY (ARRAY(SELECT conindid FROM pg_constraint WHERE conrelid = table_id)))
        SELECT typnamespace FROM pg_attribute, lazyrep_internal.expand_type(atttypid)
            WHERE attrelid = table_id AND attnum > 0
        UNION SELECT collnamespace FROM indexes JOIN pg_collation c ON c.oid = ANY (indcollation)
        UNION SELECT opcnamespace FROM indexes JOIN pg_opclass c ON c.oid = ANY (indclass));
END $$;

-- Gives the role USAGE on the schemas, and returns the previous rows of those that it has changed.
CREATE OR REPLACE FUNCTION lazyrep_internal.grant_schema_usage(role_id oid, schema_ids oid[])
RETURNS pg_namespace[] LANGUAGE plpgsql AS $$
DECLARE
    saved_schemas pg_namespace[] := ARRAY(
        SELECT n FROM pg_namespace n
        WHERE oid = ANY (schema_ids) AND NOT has_schema_privilege(role_id, oid, 'USAGE'));
BEGIN
    IF cardinality(saved_schemas) > 0 THEN
        UPDATE pg_namespace n SET nspacl = ARRAY[makeaclitem(role_id, n.nspowner, 'USAGE', false)]
        FROM unnest(saved_schemas) saved WHERE n.oid = saved.oid;
    END IF;
    RETURN saved_schemas;
END $$;

-- Runs a statement on a table as its owner. The rows are already authorized, so for its duration
-- the owner has the default privileges and is exempt from policies. With stores_all_values, the
-- statement assigns every stored generated column. With that or is_fallback, no check or index
-- expression can make it fail.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_as_owner(
    table_id oid, statement text, argument anyelement, is_query boolean, stores_all_values boolean,
    is_fallback boolean DEFAULT false)
RETURNS bytea LANGUAGE plpgsql AS $$
DECLARE
    saved record;
    saved_schemas pg_namespace[];
    is_table_restricted boolean;
    copied_columns smallint[] := CASE WHEN is_query THEN '{}'
        WHEN stores_all_values
            THEN ARRAY(SELECT attnum FROM pg_attribute WHERE attrelid = table_id AND attgenerated = 's')
        ELSE lazyrep_internal.list_copied_columns(table_id) END;
    index_settings text := nullif(current_setting('lazyrep_internal.index_settings', true), '');
    settings jsonb := coalesce(
        nullif(index_settings, '{}')::jsonb, lazyrep_internal.find_pending_time_zone(table_id), '{}');
    has_extended_path boolean := false;
    has_named_schemas boolean := false;
    checks_identity boolean := true;
    has_result boolean := false;
    result bytea;
BEGIN
    -- Only the checks of a writeset on its origin are queries, so this refuses a write before its commit.
    IF is_query THEN
        PERFORM lazyrep_internal.require_enforced_indexes(table_id);
    END IF;
    SELECT relowner, relacl, relforcerowsecurity, relnamespace INTO STRICT saved
    FROM pg_class WHERE oid = table_id;
    is_table_restricted := saved.relforcerowsecurity
        OR NOT (has_table_privilege(saved.relowner, table_id, 'SELECT')
            AND has_table_privilege(saved.relowner, table_id, 'INSERT')
            AND has_table_privilege(saved.relowner, table_id, 'UPDATE')
            AND has_table_privilege(saved.relowner, table_id, 'DELETE'));
    is_table_restricted := is_table_restricted AND NOT is_query;
    IF is_table_restricted THEN
        UPDATE pg_class SET relacl = NULL, relforcerowsecurity = false WHERE oid = table_id;
    END IF;
    saved_schemas := lazyrep_internal.grant_schema_usage(saved.relowner, ARRAY[saved.relnamespace]);
    IF copied_columns <> '{}' THEN
        UPDATE pg_attribute SET attgenerated = ''
        WHERE attrelid = table_id AND attnum = ANY (copied_columns);
    END IF;
    -- Without its path, a function of an index can find another operator or overload, and raise no error.
    IF EXISTS (SELECT FROM pg_index WHERE indrelid = table_id AND concat(indexprs, indpred) ~ ':(op)?funcid [0-9]{5}') THEN
        settings := settings || jsonb_build_object('search_path', lazyrep_internal.build_search_path(table_id));
    END IF;
    LOOP
        BEGIN
            result := lazyrep_internal.run_as(saved.relowner, settings, statement, argument, is_query);
            EXIT;
        EXCEPTION WHEN OTHERS OR assert_failure OR query_canceled THEN
            IF SQLSTATE IN ('42883', '42P01', '42704') AND NOT has_extended_path THEN
                -- A function can rely on the search_path of the client, which can have public although no default has.
                has_extended_path := true;
                settings := settings || jsonb_build_object('search_path',
                    regexp_replace(lazyrep_internal.build_search_path(table_id), 'pg_temp$', 'public, pg_temp'));
            ELSIF SQLSTATE = '54000' AND NOT settings ? 'default_toast_compression'
                AND (SELECT 'lz4' = ANY (enumvals) FROM pg_settings WHERE name = 'default_toast_compression')
            THEN
                -- An index entry can fit only with the compression of the client.
                settings := settings || '{"default_toast_compression": "lz4"}';
            ELSIF SQLSTATE = '22023' AND settings ? 'TimeZone' THEN
                -- This host can lack the origin's time zone.
                settings := settings - 'TimeZone' - 'timezone_abbreviations';
            ELSIF SQLSTATE = '42501' AND NOT has_named_schemas THEN
                has_named_schemas := true;
                saved_schemas := saved_schemas || lazyrep_internal.grant_schema_usage(
                    saved.relowner, lazyrep_internal.list_named_schemas(table_id));
            ELSIF SQLSTATE IN ('55000', '42P10') AND NOT is_query AND checks_identity THEN
                checks_identity := false;
                PERFORM lazyrep_internal.set_identity_checks(false);
            ELSIF is_query OR NOT (stores_all_values OR is_fallback) THEN
                RAISE;
            ELSE
                PERFORM lazyrep_internal.run_unchecked(table_id, saved.relowner, settings, statement, argument);
                EXIT;
            END IF;
        END;
    END LOOP;
    IF NOT checks_identity THEN
        PERFORM lazyrep_internal.set_identity_checks(true);
    END IF;
    -- run_as has reset it.
    PERFORM lazyrep_set_config('lazyrep_internal.index_settings', index_settings, true);
    IF copied_columns <> '{}' THEN
        UPDATE pg_attribute SET attgenerated = 's'
        WHERE attrelid = table_id AND attnum = ANY (copied_columns);
    END IF;
    IF is_table_restricted THEN
        UPDATE pg_class SET relacl = saved.relacl, relforcerowsecurity = saved.relforcerowsecurity
        WHERE oid = table_id;
    END IF;
    IF cardinality(saved_schemas) > 0 THEN
        IF is_query THEN
            -- A query runs beside the applier, whose update of the same rows would fail after a commit.
            has_result := true;
            RAISE transaction_rollback;
        END IF;
        UPDATE pg_namespace n SET nspacl = previous.nspacl
        FROM unnest(saved_schemas) previous WHERE n.oid = previous.oid;
    END IF;
    RETURN result;
EXCEPTION WHEN transaction_rollback THEN
    IF NOT has_result THEN
        RAISE;
    END IF;
    RETURN result;
END $$;

-- A function that is wrongly declared immutable must not change the schema of a replica.
CREATE OR REPLACE FUNCTION lazyrep_internal.refuse_ddl_in_row_expression() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    context text;
BEGIN
    GET DIAGNOSTICS context = PG_CONTEXT;
    -- A client's code runs only inside the runner, which run_as_owner may first have to create.
    IF context ~ 'run_as_\d+\([^\n]*EXECUTE.*run_as_owner\([^\n]*$' THEN
        PERFORM lazyrep_internal.refuse('a constraint or index expression ran DDL',
            'Use only immutable functions there.');
    END IF;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.take_oid() RETURNS bigint LANGUAGE sql AS $$
    SELECT pg_catalog.pg_nextoid('pg_catalog.pg_am', 'oid', 'pg_catalog.pg_am_oid_index')::bigint
$$;

-- Runs DDL whose new relations get OIDs above first_id. A generated name, such as orders_pkey, gets a
-- number if an uncommitted relation of a local transaction has it. Only then are those transactions
-- aborted, and the DDL runs again.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_ddl_with_stable_names(
    settings jsonb, statement text, is_trial boolean, first_id oid)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    last_id oid;
BEGIN
    PERFORM lazyrep_internal.run_ddl(settings, statement, is_trial);
    last_id := lazyrep_internal.take_oid();
    IF last_id < first_id OR EXISTS (
        SELECT FROM pg_class
        WHERE oid BETWEEN first_id AND last_id AND relname ~ '_(pkey|key|idx|seq|excl)\d+$'
            AND lazyrep_internal.is_own_row(tableoid, ctid, xmin) AND relname IS DISTINCT FROM
                substring(statement FROM '(?i)^\s*create\s+(?:unique\s+)?index\s+(\w+)\s+on\s')::name)
    THEN
        RAISE undefined_object;
    END IF;
EXCEPTION WHEN undefined_object OR undefined_table THEN
    LOCK TABLE lazyrep_internal.name_generation_lock IN ACCESS EXCLUSIVE MODE;
    PERFORM lazyrep_internal.run_ddl(settings, statement, is_trial);
END $$;

-- Repeats a client's DDL. New tables without a fillfactor get one that leaves room for HOT
-- updates, which make apply cheaper and keep reads of busy rows fast.
CREATE OR REPLACE FUNCTION lazyrep_internal.apply_ddl(settings jsonb, statement text, is_trial boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    first_id oid := lazyrep_internal.take_oid();
    last_id oid;
    fillfactor integer := current_setting('lazyrep_internal.fillfactor');
    -- Only steps of format 4 have it. run_as resets the setting.
    index_order jsonb := nullif(current_setting('lazyrep_internal.index_order', true), '');
    table_id regclass;
BEGIN
    BEGIN
        PERFORM (settings ->> 'default_text_search_config')::regconfig;
    EXCEPTION WHEN undefined_object OR invalid_schema_name THEN
        -- A session keeps this setting after its configuration was renamed or dropped.
        settings := settings - 'default_text_search_config';
    END;
    PERFORM lazyrep_internal.create_missing_roles((settings ->> 'lazyrep_internal.local_roles')::name[]);
    IF is_trial THEN
        PERFORM lazyrep_internal.check_local_privileges(settings, statement);
    END IF;
    PERFORM lazyrep_internal.run_ddl_beside_pending_indexes(
        settings || '{"enable_seqscan": "on"}', statement, is_trial, first_id);
    last_id := lazyrep_internal.take_oid();
    FOR table_id IN
        SELECT oid FROM pg_class WHERE oid BETWEEN first_id AND last_id AND relkind = 'r'
            AND relpersistence = 'p' AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
            AND coalesce(reloptions::text, '') !~ 'fillfactor=' AND fillfactor < 100
    LOOP
        EXECUTE format('ALTER TABLE %s SET (fillfactor = %s)', table_id, fillfactor);
    END LOOP;
    PERFORM lazyrep_internal.assign_object_ids(settings, is_trial, first_id, last_id, index_order);
END $$;

-- Empties a table before DDL whose rows the log carries. The foreign keys to it become NOT VALID,
-- because a change of their column type would validate them against the empty table.
CREATE OR REPLACE FUNCTION lazyrep_internal.begin_table_copy(table_id regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('LOCK TABLE ONLY %s', table_id);
    PERFORM lazyrep_internal.run_as_owner(table_id, format('DELETE FROM ONLY %s', table_id), 0, false, true);
    UPDATE pg_constraint SET convalidated = false WHERE confrelid = table_id;
END $$;

-- Follows the rows of begin_table_copy. It separates them from the client's own, which the change stream publishes.
CREATE OR REPLACE FUNCTION lazyrep_internal.end_table_copies() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';

CREATE OR REPLACE FUNCTION lazyrep_internal.mark_foreign_key_valid(table_id regclass, key_name name)
RETURNS void LANGUAGE sql AS $$
    UPDATE pg_constraint SET convalidated = true WHERE conrelid = table_id AND conname = key_name
$$;

-- A materialized view accepts no rows, so it is a table between these two calls.
CREATE OR REPLACE FUNCTION lazyrep_internal.begin_view_copy(view_id regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pg_class SET relkind = 'r', relhasrules = false, relispopulated = true
    WHERE oid = view_id;
    PERFORM lazyrep_internal.run_as_owner(view_id, format('DELETE FROM ONLY %s', view_id), 0, false, true);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.end_view_copy(view_id regclass) RETURNS void
LANGUAGE sql AS $$
    UPDATE pg_class SET relkind = 'm', relhasrules = true WHERE oid = view_id
$$;

-- Replaces the value that ADD COLUMN computed here for the existing rows with the origin's.
CREATE OR REPLACE FUNCTION lazyrep_internal.set_missing_value(
    table_id regclass, column_name name, missing_value text)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pg_attribute
    SET attmissingval = array_in(textout(missing_value), atttypid, atttypmod),
        atthasmissing = missing_value IS NOT NULL
    WHERE attrelid = table_id AND attname = column_name
        AND attmissingval::text IS DISTINCT FROM missing_value;
    IF FOUND AND EXISTS (
        SELECT FROM pg_index WHERE indrelid = table_id AND lazyrep_internal.is_own_row(tableoid, ctid, xmin))
    THEN
        PERFORM lazyrep_internal.rebuild_own_indexes(table_id);
    END IF;
END $$;

-- The last step of a change that has touched only the relations that it has locked.
CREATE OR REPLACE FUNCTION lazyrep_internal.finish_confined_change() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    relation_ids oid[];
BEGIN
    PERFORM lazyrep_internal.derive_old_ids(true);
    relation_ids := ARRAY(SELECT relation_id FROM lazyrep_internal.own_locks WHERE blocks_writers);
    PERFORM lazyrep_internal.install_capture_triggers(relation_ids);
    PERFORM lazyrep_internal.prepare_runner(relowner)
    FROM (SELECT DISTINCT relowner FROM lazyrep_internal.user_relations WHERE oid = ANY (relation_ids)) owners;
    DELETE FROM lazyrep_internal.sequences s WHERE sequence_id = ANY (relation_ids)
        AND (SELECT true FROM pg_sequence WHERE seqrelid = s.sequence_id) IS NULL;
    IF lazyrep_internal.may_have_written('pg_type') THEN
        PERFORM lazyrep_internal.update_address_casts();
    END IF;
    PERFORM lazyrep_internal.mark_index_ids();
    -- By its xmax, begin_bulk_copy notices a definition that is newer than its snapshot.
    UPDATE lazyrep_internal.applied_shared_objects SET objects = objects;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.finish_schema_change() RETURNS void
LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    runner regprocedure;
BEGIN
    PERFORM lazyrep_internal.finish_confined_change();
    FOR runner IN
        SELECT oid FROM pg_proc WHERE oid >= 16384 AND pronamespace = 'lazyrep_private'::regnamespace
            AND proowner NOT IN (SELECT oid FROM pg_authid)
    LOOP
        EXECUTE format('ALTER EXTENSION plpgsql DROP FUNCTION %1$s; DROP FUNCTION %1$s', runner);
    END LOOP;
    PERFORM lazyrep_internal.prepare_runner(relowner)
    FROM (SELECT DISTINCT relowner FROM lazyrep_internal.user_relations) owners;
    PERFORM lazyrep_internal.record_origins();
    PERFORM lazyrep_internal.encode_connection_limits();
    DELETE FROM lazyrep_internal.applied_shared_objects;
    INSERT INTO lazyrep_internal.applied_shared_objects
    VALUES (lazyrep_internal.read_shared_objects());
END $$;

-- Follows a bulk insertion. Its origin holds only rolled-back rows until the applier commits, so a
-- vacuum can record the table as empty. The lock of ANALYZE cancels such a vacuum, and excludes
-- another until the commit. Statistics objects and child tables could run client code.
CREATE OR REPLACE FUNCTION lazyrep_internal.analyze_if_empty(table_id oid) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT reltuples <= 0 AND NOT relhassubclass FROM pg_class WHERE oid = table_id)
        AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = table_id)
    THEN
        BEGIN
            EXECUTE format('ANALYZE %s', table_id::regclass);
        EXCEPTION WHEN data_exception OR undefined_function THEN
            -- The width of a numeric range can overflow, for example.
            RAISE WARNING 'could not analyze %: %', table_id::regclass, SQLERRM;
        END;
    END IF;
END $$;
