-- The agent's tables and the helpers that the other scripts share. Every script runs at each
-- engine start, so each statement is repeatable.
--
-- The schema is not called "lazyrep", because the default search_path would resolve "$user" to it
-- for a user of that name.

CREATE SCHEMA IF NOT EXISTS lazyrep_internal;
GRANT USAGE ON SCHEMA lazyrep_internal TO PUBLIC;

-- No role has USAGE on this schema, so a function's owner cannot name the function to alter it.
CREATE SCHEMA IF NOT EXISTS lazyrep_private;

-- activity.sql gives the original names to functions that know the sessions of the cluster.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_pg_backend_pid() RETURNS int
LANGUAGE internal STABLE STRICT PARALLEL RESTRICTED AS 'pg_backend_pid';
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_pg_blocking_pids(int) RETURNS int[]
LANGUAGE internal STRICT AS 'pg_blocking_pids';

-- pg_sleep returns once the wall clock has reached its end time, so a backward step prolongs it. Here
-- application_name shows the start time, and ServerMonitor cancels a sleep that started in the future.
-- A client's cancellation is repeated until the statement ends. It cannot run in parallel mode.
CREATE OR REPLACE FUNCTION pg_catalog.lazyrep_sleep(seconds float8) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET application_name = '' AS $$
DECLARE
    start_time timestamptz := clock_timestamp();
BEGIN
    PERFORM lazyrep_set_config('application_name', concat('lazyrep sleep ', extract(epoch FROM start_time)), true);
    PERFORM pg_sleep(seconds);
EXCEPTION WHEN query_canceled THEN
    IF clock_timestamp() >= start_time THEN
        RAISE;
    END IF;
END $$;

-- Append-only, because a long snapshot makes repeated updates of one row slow.
CREATE TABLE IF NOT EXISTS lazyrep_internal.applied_positions (
    version bigint NOT NULL,
    hash    bigint NOT NULL
);
CREATE INDEX IF NOT EXISTS applied_positions_index ON lazyrep_internal.applied_positions (version);

CREATE OR REPLACE FUNCTION lazyrep_internal.has_applied_version(first_version bigint) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
    RETURN EXISTS (SELECT FROM lazyrep_internal.applied_positions WHERE version >= first_version);
END $$;

-- Fails the transaction that applies first_version to last_version if one of them is already applied.
CREATE OR REPLACE FUNCTION lazyrep_internal.advance_position(
    first_version bigint, last_version bigint, last_hash bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF lazyrep_internal.has_applied_version(first_version) THEN
        RAISE internal_error USING MESSAGE = pg_catalog.format('version %s is already applied', first_version);
    END IF;
    INSERT INTO lazyrep_internal.applied_positions VALUES (last_version, last_hash);
END $$;

-- What open client transactions have done. A savepoint rollback removes its events, and the cmin
-- column orders them. CaptureEvent.java lists the kinds.
CREATE UNLOGGED TABLE IF NOT EXISTS lazyrep_internal.events (
    transaction_id xid8 NOT NULL DEFAULT pg_current_xact_id(),
    kind           "char" NOT NULL,
    relation_id    oid NOT NULL DEFAULT 0,
    first_value    bytea,
    second_value   bytea
) WITH (autovacuum_vacuum_threshold = 10000, autovacuum_analyze_threshold = 2000000000,
        vacuum_truncate = off);
ALTER TABLE lazyrep_internal.events
    ALTER first_value SET STORAGE EXTERNAL, ALTER second_value SET STORAGE EXTERNAL;
-- Index entries can depend on these settings, which a routine can change for its own writes.
ALTER TABLE lazyrep_internal.events
    ADD IF NOT EXISTS time_zone text DEFAULT current_setting('TimeZone'),
    ADD IF NOT EXISTS abbreviations text DEFAULT current_setting('timezone_abbreviations');
-- The row versions that a captured write has replaced and created.
ALTER TABLE lazyrep_internal.events ADD IF NOT EXISTS old_row_id tid, ADD IF NOT EXISTS new_row_id tid;
CREATE INDEX IF NOT EXISTS events_index ON lazyrep_internal.events (transaction_id, kind);

-- The client transactions that commit on this replica, and so must write nothing more.
CREATE UNLOGGED TABLE IF NOT EXISTS lazyrep_internal.sealed_transactions (transaction_id xid8);

-- A generated name, such as orders_pkey, avoids the uncommitted relations of other transactions too.
-- Client DDL therefore locks this table, and the applier excludes it if such a name has a number.
CREATE TABLE IF NOT EXISTS lazyrep_internal.name_generation_lock ();

CREATE OR REPLACE VIEW lazyrep_internal.own_events AS
    SELECT kind, relation_id, cmin::text::bigint AS command_id, first_value, second_value,
        time_zone, abbreviations, old_row_id, new_row_id
    FROM lazyrep_internal.events
    WHERE transaction_id = pg_current_xact_id_if_assigned();

CREATE OR REPLACE VIEW lazyrep_internal.user_schemas AS
    SELECT oid, nspname, nspowner FROM pg_namespace
    WHERE nspname !~ '^pg_'
        AND nspname NOT IN ('information_schema', 'lazyrep_internal', 'lazyrep_private');

CREATE OR REPLACE VIEW lazyrep_internal.user_relations AS
    SELECT c.oid, n.nspname, c.relname, c.relkind, c.relowner, c.relpersistence
    FROM pg_class c JOIN lazyrep_internal.user_schemas n ON n.oid = c.relnamespace
    WHERE c.oid >= 16384;

-- Dropped relations remain in this view until the transaction ends.
CREATE OR REPLACE VIEW lazyrep_internal.own_locks AS
    SELECT relation AS relation_id,
        bool_or(mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock',
                         'AccessExclusiveLock')) AS blocks_writers,
        bool_or(mode = 'RowShareLock') AS may_lock_rows,
        bool_or(mode = 'ShareUpdateExclusiveLock') AS blocks_maintenance,
        bool_or(mode = 'RowExclusiveLock') AS may_write_rows
    FROM pg_lock_status()
    WHERE pid = lazyrep_pg_backend_pid() AND locktype = 'relation' AND relation >= 16384
    GROUP BY relation;

-- The user relations that this transaction has locked. OFFSET keeps the lookup by index.
CREATE OR REPLACE VIEW lazyrep_internal.own_tables AS
    SELECT r.*, blocks_writers FROM lazyrep_internal.own_locks,
        LATERAL (SELECT * FROM lazyrep_internal.user_relations WHERE oid = relation_id OFFSET 0) r;

CREATE OR REPLACE FUNCTION lazyrep_internal.refuse(cause text, alternative text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    RAISE feature_not_supported USING MESSAGE = cause, HINT = alternative;
END $$;

-- Joins texts with zero bytes, as UTF-8 whatever the client_encoding is. NULL becomes ''.
CREATE OR REPLACE FUNCTION lazyrep_internal.encode_fields(VARIADIC fields text[]) RETURNS bytea
LANGUAGE plpgsql AS $$
DECLARE
    field text;
    result bytea;
BEGIN
    FOREACH field IN ARRAY coalesce(fields, '{}') LOOP
        result := coalesce(result || decode('00', 'hex'), '') || convert_to(coalesce(field, ''), 'UTF8');
    END LOOP;
    RETURN result;
END $$;

-- Whether the binary form of a type is the same on every replica, and is read without user code.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_portable_binary_form(type_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT t.typtype = 'e' OR (t.oid < 10000 AND element.typtype IN ('b', 'r', 'm')
            AND element.typname !~ '^(reg|aclitem|xml|tsquery|gtsvector|pg_(?!lsn))')
        FROM pg_type t
        JOIN pg_type element ON element.oid = CASE t.typelem WHEN 0 THEN t.oid ELSE t.typelem END
        WHERE t.oid = type_id);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.has_binary_images(table_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN NOT EXISTS (
        SELECT FROM pg_attribute
        WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped
            AND NOT lazyrep_internal.has_portable_binary_form(atttypid));
END $$;

-- The settings are those of SessionSettings.java, under which the applier reads the text.
CREATE OR REPLACE FUNCTION lazyrep_internal.encode_text_image(image record) RETURNS bytea
LANGUAGE plpgsql STRICT @OUTPUT_SETTINGS@ AS $$
BEGIN
    RETURN convert_to(textin(record_out(image)), 'UTF8');
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.encode_binary_image(image record) RETURNS bytea
LANGUAGE plpgsql STRICT SET client_encoding = 'UTF8' AS $$
BEGIN
    RETURN pg_catalog.record_send(image);
END $$;

-- Makes the agent's objects members of the built-in extension plpgsql, which pg_dump omits.
CREATE OR REPLACE FUNCTION lazyrep_internal.hide_objects() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    schemas oid[] := ARRAY['lazyrep_internal'::regnamespace, 'lazyrep_private'::regnamespace];
    object record;
BEGIN
    -- pg_dump prints the privileges that a member has changed since it was added, as in an upgrade.
    FOR object IN
        SELECT p.oid::regprocedure AS signature
        FROM pg_proc p
            JOIN pg_depend ON (classid, objid, deptype) = (p.tableoid, p.oid, 'e')
            LEFT JOIN pg_init_privs ON (classoid, objoid) = (p.tableoid, p.oid)
        WHERE pronamespace = ANY (schemas) AND proacl IS DISTINCT FROM initprivs
    LOOP
        EXECUTE format('ALTER EXTENSION plpgsql DROP ROUTINE %s', object.signature);
    END LOOP;
    FOR object IN
        SELECT identified.type, identified.identity
        FROM (
            SELECT tableoid, oid FROM pg_namespace WHERE oid = ANY (schemas)
            UNION ALL SELECT tableoid, oid FROM pg_proc
                WHERE oid >= 16384 AND pronamespace = ANY (schemas)
            UNION ALL SELECT tableoid, oid FROM pg_class
                WHERE oid >= 16384 AND relnamespace = ANY (schemas) AND relkind IN ('r', 'v', 'S')
            UNION ALL SELECT tableoid, oid FROM pg_event_trigger WHERE evtname ~ '^lazyrep_'
        ) candidate (class_id, object_id),
            pg_identify_object(class_id, object_id, 0) identified
        WHERE NOT EXISTS (
            SELECT FROM pg_depend WHERE classid = class_id AND objid = object_id AND deptype = 'e')
    LOOP
        EXECUTE format('ALTER EXTENSION plpgsql ADD %s %s', object.type, object.identity);
    END LOOP;
END $$;

-- The hash by the type's own equality and the argument's collation.
CREATE OR REPLACE FUNCTION lazyrep_internal.hash_value(value anyelement) RETURNS bigint
LANGUAGE sql STRICT IMMUTABLE AS 'SELECT pg_catalog.hash_record_extended(ROW(value), 0)';
