-- The triggers that record row images and truncations. They do not fire in the applier's session.

CREATE OR REPLACE FUNCTION lazyrep_internal.require_agent_session() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('lazyrep_internal.is_agent', true) IS DISTINCT FROM 'on' THEN
        PERFORM lazyrep_internal.refuse('a direct write to a replica would not be replicated',
            'Connect to a dispatcher.');
    END IF;
    -- Maintenance commands and autovacuum commit locally, and evaluate index expressions.
    IF current_setting('transaction_isolation') <> 'repeatable read'
        AND current_setting('log_temp_files') <> '2147483647kB'
    THEN
        PERFORM lazyrep_internal.refuse('a write outside a client''s transaction would not be replicated',
            'Do not write from an index expression, and do not reset parameters inside a routine.');
    END IF;
    IF EXISTS (SELECT FROM lazyrep_internal.sealed_transactions
        WHERE transaction_id = pg_current_xact_id_if_assigned())
    THEN
        PERFORM lazyrep_internal.refuse('a write during COMMIT would not be replicated',
            'Do not call functions that write in the query of a WITH HOLD cursor.');
    END IF;
END $$;

-- The trigger of capture_binary_row does not fire while log_replication_commands is on. That
-- parameter is used because it does not affect these sessions and only a superuser can set it.
-- RESET ALL turns it off, so a client can resume the triggers but never suspend them.
CREATE OR REPLACE FUNCTION lazyrep_internal.suspend_row_triggers(secret bytea) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF sha256(secret) IS DISTINCT FROM '@SECRET_HASH@' THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can suspend the row triggers';
    END IF;
    RESET log_replication_commands;
    IF current_setting('log_replication_commands')::boolean THEN
        RAISE config_file_error
            USING MESSAGE = 'log_replication_commands is on, but the capture of rows needs it off';
    END IF;
    SET log_replication_commands = on;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.resume_row_triggers() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    SET LOCAL log_replication_commands = off;
END $$;

-- Marks a client's transaction at READ COMMITTED, which maintenance commands also use. Only a
-- superuser can set the parameter, and its value is as good as the default. Code inside a maintenance
-- command cannot make the call the top-level statement.
CREATE OR REPLACE FUNCTION lazyrep_internal.resume_row_triggers_at_read_committed() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    SET LOCAL log_replication_commands = off;
    IF pg_catalog.current_query() OPERATOR(pg_catalog.=)
        'SELECT lazyrep_internal.resume_row_triggers_at_read_committed()'
    THEN
        SET LOCAL log_temp_files = 2147483647;
    END IF;
END $$;

-- Returns the OID of the table if the current role's DML on it writes no other table and can take a
-- RETURNING clause without a change of its outcome. Otherwise it returns 0.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_returning_table(table_name text, is_delete boolean)
RETURNS bigint LANGUAGE sql STABLE
RETURN coalesce((
    SELECT c.oid::bigint FROM pg_class c
    WHERE c.oid = to_regclass(table_name) AND relkind = 'r'
        AND NOT (relhasrules OR relrowsecurity OR relhassubclass OR relispartition)
        AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')
        AND NOT (is_delete AND EXISTS (
            SELECT FROM pg_constraint WHERE confrelid = c.oid AND confdeltype IN ('c', 'n', 'd')))), 0);

-- This is a hot path. It runs under the client's search_path, because a SET clause costs as
-- much as the insert, so every name and operator is qualified.
CREATE OR REPLACE FUNCTION lazyrep_internal.capture_binary_row() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    IF pg_catalog.current_setting('lazyrep_internal.is_agent', true) OPERATOR(pg_catalog.=) 'on'
        AND (pg_catalog.current_setting('transaction_isolation') OPERATOR(pg_catalog.=) 'repeatable read'
            OR pg_catalog.current_setting('log_temp_files') OPERATOR(pg_catalog.=) '2147483647kB')
        AND pg_catalog.pg_client_encoding() OPERATOR(pg_catalog.=) 'UTF8'
        AND pg_catalog.pg_stat_get_xact_tuples_inserted(
            'lazyrep_internal.sealed_transactions'::pg_catalog.regclass) OPERATOR(pg_catalog.=) 0
    THEN
        INSERT INTO lazyrep_internal.events (kind, relation_id, old_row_id, new_row_id, first_value, second_value)
        VALUES ('b', TG_RELID, OLD.ctid, NEW.ctid, pg_catalog.record_send(OLD), pg_catalog.record_send(NEW));
    ELSE
        PERFORM lazyrep_internal.require_agent_session();
        INSERT INTO lazyrep_internal.events (kind, relation_id, old_row_id, new_row_id, first_value, second_value)
        VALUES ('b', TG_RELID, OLD.ctid, NEW.ctid, lazyrep_internal.encode_binary_image(OLD),
            lazyrep_internal.encode_binary_image(NEW));
    END IF;
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.capture_text_row() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM lazyrep_internal.require_agent_session();
    IF TG_OP <> 'DELETE' THEN
        PERFORM lazyrep_internal.check_object_references(TG_RELID, NEW);
    END IF;
    IF EXISTS (SELECT FROM pg_attribute
        WHERE attrelid = TG_RELID AND attnum > 0 AND lazyrep_internal.can_lose_information(atttypid))
    THEN
        EXECUTE format(
            'INSERT INTO lazyrep_internal.events '
                '(kind, relation_id, old_row_id, new_row_id, first_value, second_value) '
                'VALUES (''t'', $1, $5, $6, (SELECT %1$s FROM (SELECT ($2).*) t WHERE $4 <> ''INSERT''), '
                '(SELECT %1$s FROM (SELECT ($3).*) t WHERE $4 <> ''DELETE''))',
            lazyrep_internal.get_image_expression(TG_RELID))
        USING TG_RELID, CASE TG_OP WHEN 'INSERT' THEN NEW ELSE OLD END,
            CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END, TG_OP, OLD.ctid, NEW.ctid;
        RETURN NULL;
    END IF;
    INSERT INTO lazyrep_internal.events (kind, relation_id, old_row_id, new_row_id, first_value, second_value)
    VALUES ('t', TG_RELID, OLD.ctid, NEW.ctid, lazyrep_internal.encode_text_image(OLD),
        lazyrep_internal.encode_text_image(NEW));
    RETURN NULL;
END $$;

-- Takes the place of capture_text_row for a table that has_plain_text, and reads no catalog.
CREATE OR REPLACE FUNCTION lazyrep_internal.capture_plain_text_row() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM lazyrep_internal.require_agent_session();
    INSERT INTO lazyrep_internal.events (kind, relation_id, old_row_id, new_row_id, first_value, second_value)
    VALUES ('t', TG_RELID, OLD.ctid, NEW.ctid, lazyrep_internal.encode_text_image(OLD),
        lazyrep_internal.encode_text_image(NEW));
    RETURN NULL;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.capture_truncate() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM lazyrep_internal.require_agent_session();
    PERFORM lazyrep_internal.check_relation_versions(ARRAY[TG_RELID]);
    INSERT INTO lazyrep_internal.events (kind, relation_id, first_value)
    VALUES ('T', TG_RELID, lazyrep_internal.encode_fields(md5(current_query())));
    -- The event supersedes the earlier ones of the table, which include the writes of the client's
    -- AFTER TRUNCATE triggers that have already fired.
    IF pg_relation_size(TG_RELID) > 0 THEN
        INSERT INTO lazyrep_internal.events (kind, relation_id, second_value)
        SELECT (SELECT CASE WHEN lazyrep_internal.has_binary_images(TG_RELID) THEN 'b' ELSE 't' END::"char"),
            TG_RELID, lazyrep_internal.scan_images(TG_RELID);
    END IF;
    RETURN NULL;
END $$;

-- Creates a system trigger, like those of foreign keys: the table's owner cannot drop, replace or
-- disable it, and pg_dump and psql omit it.
CREATE OR REPLACE FUNCTION lazyrep_internal.install_trigger(
    table_id oid, trigger_name text, firing_clause text, level text, trigger_function regproc)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    trigger_id oid;
    when_clause text := CASE WHEN trigger_function = 'lazyrep_internal.capture_binary_row'::regproc
        THEN $when$WHEN (pg_catalog.starts_with(
            pg_catalog.lazyrep_current_setting('log_replication_commands', false), 'off'))$when$ END;
BEGIN
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = table_id AND tgname = trigger_name
        AND tgfoid = trigger_function AND tgisinternal AND tgenabled = 'O'
        AND (tgqual IS NULL) = (when_clause IS NULL))
    THEN
        RETURN;
    END IF;
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = table_id AND tgisinternal
        AND tgname <> trigger_name AND (tgfoid = trigger_function
            -- A table of an earlier version can have another function for the same rows.
            OR (trigger_name = 'lazyrep_capture_row' AND tgfoid = 'lazyrep_internal.capture_text_row'::regproc))
        AND (tgtype & 1 = 1) = (level = 'ROW'))
    THEN
        PERFORM lazyrep_internal.refuse(format('trigger %I cannot be renamed', trigger_name),
            'Replication depends on it. Leave it unchanged.');
    END IF;
    UPDATE pg_trigger SET tgisinternal = false WHERE tgrelid = table_id AND tgname = trigger_name;
    EXECUTE format('CREATE OR REPLACE TRIGGER %I %s ON %s FOR EACH %s %s EXECUTE FUNCTION %s()',
        trigger_name, firing_clause, table_id::regclass, level, when_clause, trigger_function);
    UPDATE pg_trigger SET tgisinternal = true WHERE tgrelid = table_id AND tgname = trigger_name
    RETURNING oid INTO STRICT trigger_id;
    UPDATE pg_depend SET deptype = 'i'
    WHERE classid = 'pg_trigger'::regclass AND objid = trigger_id
        AND refclassid = 'pg_class'::regclass;
END $$;

-- Gives the right triggers to the tables among relation_ids. The applier also gives each owner its
-- scanner, which a client's transaction would otherwise create for each scan.
CREATE OR REPLACE FUNCTION lazyrep_internal.install_capture_triggers(relation_ids oid[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    relation record;
BEGIN
    IF current_setting('session_replication_role') = 'replica' THEN
        PERFORM lazyrep_internal.prepare_scanner(relowner)
        FROM lazyrep_internal.user_relations WHERE oid = ANY (relation_ids);
    END IF;
    FOR relation IN
        SELECT oid, relkind FROM lazyrep_internal.user_relations
        WHERE oid = ANY (relation_ids) AND relkind IN ('r', 'p') ORDER BY nspname, relname
    LOOP
        PERFORM lazyrep_internal.install_trigger(relation.oid, 'lazyrep_capture_truncate',
            'AFTER TRUNCATE', 'STATEMENT', 'lazyrep_internal.capture_truncate');
        CONTINUE WHEN relation.relkind = 'p';
        PERFORM lazyrep_internal.install_trigger(relation.oid, 'lazyrep_capture_row',
            'AFTER INSERT OR UPDATE OR DELETE', 'ROW',
            CASE WHEN lazyrep_internal.has_binary_images(relation.oid)
                THEN 'lazyrep_internal.capture_binary_row'::regproc
                WHEN lazyrep_internal.has_plain_text(relation.oid)
                THEN 'lazyrep_internal.capture_plain_text_row'::regproc
                ELSE 'lazyrep_internal.capture_text_row'::regproc END);
    END LOOP;
    -- ADD GENERATED and INHERIT give identity columns to descendants that they do not change.
    PERFORM lazyrep_internal.install_identity_triggers(oid, relkind = 'r')
    FROM lazyrep_internal.user_relations WHERE relkind IN ('r', 'p') AND oid = ANY (ARRAY(
        WITH RECURSIVE tables (id) AS (
            SELECT unnest(relation_ids)
            UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id)) FROM tables
            WHERE pg_partition_root(id) IS NULL)
        TABLE tables))
    ORDER BY nspname, relname;
END $$;
