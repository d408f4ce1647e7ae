-- The plan and the commit of CREATE INDEX CONCURRENTLY and DROP INDEX CONCURRENTLY. Between the two,
-- each replica builds a pending index by itself.

-- What follows the table's name in the index's CREATE INDEX.
CREATE OR REPLACE FUNCTION lazyrep_internal.describe_index(index_id oid) RETURNS text
LANGUAGE sql STABLE @OUTPUT_SETTINGS@ AS $$
    SELECT substr(pg_get_indexdef(indexrelid), length(format('CREATE %sINDEX %I ON %I.%I ',
        CASE WHEN indisunique THEN 'UNIQUE ' END, i.relname, nspname, t.relname)) + 1)
    FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_class t ON t.oid = indrelid
    JOIN pg_namespace n ON n.oid = t.relnamespace
    WHERE indexrelid = index_id
$$;

-- Whether reading the index's definition can run a client's code, which is a domain's check of a
-- constant, or depends on the name of another relation.
CREATE OR REPLACE FUNCTION lazyrep_internal.needs_ordinary_build(index_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_index, regexp_matches(concat(indexprs, indpred), ':consttype (\d+)', 'g') match
        WHERE indexrelid = index_id AND NOT lazyrep_internal.has_unchecked_input(match[1]::oid))
        OR EXISTS (
            SELECT FROM pg_depend JOIN pg_index ON indexrelid = objid
            WHERE classid = 'pg_class'::regclass AND objid = index_id AND CASE refclassid
                WHEN 'pg_class'::regclass THEN refobjid <> indrelid
                WHEN 'pg_type'::regclass THEN EXISTS (
                    SELECT FROM lazyrep_internal.expand_type(refobjid) WHERE typrelid <> 0) END);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.require_secret(secret bytea) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF (pg_catalog.sha256(secret) OPERATOR(pg_catalog.=) '@SECRET_HASH@') IS NOT TRUE THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can change an index concurrently';
    END IF;
END $$;

-- Creates an empty copy of the table under its own name in schema_name, on which the client's statement
-- is tried without blocking a writer. Returns false if the ordinary statement must run instead, which
-- then fails or concerns no stored rows.
CREATE OR REPLACE FUNCTION lazyrep_internal.copy_table_definition(
    secret bytea, table_id oid, role_name name, schema_name name)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ @EVENT_PLANNER_SETTINGS@
    SET session_replication_role = replica AS $$
DECLARE
    original record;
BEGIN
    PERFORM lazyrep_internal.require_secret(secret);
    PERFORM lazyrep_internal.refuse(format('cannot create index on partitioned table "%s" concurrently', relname),
        'Create it ON ONLY the table, then build and attach an index of each partition.')
    FROM pg_class WHERE oid = table_id AND relkind = 'p';
    SELECT relname, relowner INTO original FROM lazyrep_internal.user_relations
    WHERE oid = table_id AND relkind IN ('r', 'm') AND pg_has_role(role_name, relowner, 'USAGE')
        AND has_schema_privilege(role_name, nspname, 'CREATE');
    IF FOUND THEN
        EXECUTE format('CREATE SCHEMA %1$I AUTHORIZATION %2$I; CREATE TABLE %1$I.%3$I (LIKE %4$s);'
                'ALTER TABLE %1$I.%3$I OWNER TO %5$s',
            schema_name, role_name, original.relname, table_id::regclass, original.relowner::regrole);
    END IF;
    RETURN FOUND;
END $$;

-- Describes the index that the client's statement has last created on that copy.
CREATE OR REPLACE FUNCTION lazyrep_internal.plan_index_creation(secret bytea, table_id oid, schema_name name)
RETURNS TABLE (index_name name, is_name_taken boolean, definition text, runs_user_code boolean,
    needs_ordinary_build boolean)
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ @EVENT_PLANNER_SETTINGS@ AS $$
DECLARE
    copy_id oid := to_regclass(format('%I.%I', schema_name, (SELECT relname FROM pg_class WHERE oid = table_id)));
BEGIN
    PERFORM lazyrep_internal.require_secret(secret);
    PERFORM lazyrep_internal.check_final_definitions(ARRAY[copy_id]);
    RETURN QUERY
    SELECT i.relname,
        EXISTS (SELECT FROM pg_class WHERE relname = i.relname AND relnamespace = original.relnamespace),
        lazyrep_internal.describe_index(indexrelid),
        concat(indexprs, indpred) ~ '\{COERCE(TODOMAIN|VIAIO) |:(op)?funcid \d{5}'
            OR NOT (lazyrep_internal.is_repeatable(indexprs) IS NOT FALSE
                AND lazyrep_internal.is_repeatable(indpred) IS NOT FALSE),
        lazyrep_internal.needs_ordinary_build(indexrelid)
    FROM pg_class original, pg_index JOIN pg_class i ON i.oid = indexrelid
    WHERE original.oid = table_id AND indrelid = copy_id
    ORDER BY i.cmin::text::bigint DESC LIMIT 1;
END $$;

-- Returns the time zone among the client's `settings` if the keys of an index on that copy can depend on it.
CREATE OR REPLACE FUNCTION lazyrep_internal.plan_index_time_zone(
    secret bytea, table_id oid, schema_name name, settings text)
RETURNS text LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ @EVENT_PLANNER_SETTINGS@ AS $$
BEGIN
    PERFORM lazyrep_internal.require_secret(secret);
    RETURN (
        SELECT jsonb_object_agg(key, value)::text FROM jsonb_each(settings::jsonb)
        WHERE key IN ('TimeZone', 'timezone_abbreviations') AND lazyrep_internal.has_time_zone_index(
            to_regclass(format('%I.%I', schema_name, (SELECT relname FROM pg_class WHERE oid = table_id)))));
END $$;

-- Whether DROP INDEX would succeed and drop nothing else.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_independent_index(index_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM lazyrep_internal.user_relations WHERE oid = index_id AND relkind = 'i')
        AND NOT lazyrep_internal.is_pending_index(index_id)
        AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = index_id)
        AND NOT EXISTS (SELECT FROM pg_depend
            WHERE classid = 'pg_class'::regclass AND objid = index_id AND deptype NOT IN ('a', 'n'));
END $$;

-- Returns no row if the ordinary statement must run instead.
CREATE OR REPLACE FUNCTION lazyrep_internal.plan_index_drop(secret bytea, index_id oid, role_name name)
RETURNS TABLE (table_id bigint, index_name name)
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ @EVENT_PLANNER_SETTINGS@ AS $$
BEGIN
    PERFORM lazyrep_internal.require_secret(secret);
    PERFORM lazyrep_internal.refuse(format('cannot drop partitioned index "%s" concurrently', relname),
        'Drop it without CONCURRENTLY.')
    FROM pg_class WHERE oid = index_id AND relkind = 'I';
    RETURN QUERY SELECT indrelid::bigint, relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid
    WHERE indexrelid = index_id AND pg_has_role(role_name, relowner, 'USAGE')
        AND lazyrep_internal.is_independent_index(index_id);
END $$;

-- Lets the session of a build commit DDL locally, without the event triggers.
CREATE OR REPLACE FUNCTION lazyrep_internal.begin_index_build(secret bytea) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    PERFORM lazyrep_internal.require_secret(secret);
    SET session_replication_role = replica;
END $$;

-- Returns the index of a change if every row of its table has an entry in it, or null.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_built_index(requested_id text) RETURNS regclass
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT indexrelid FROM lazyrep_internal.index_changes
        JOIN pg_class c ON relname = lazyrep_internal.get_pending_name(change_id)
        JOIN pg_index ON indexrelid = c.oid AND indrelid = table_id
        WHERE change_id = requested_id AND indisready
            AND state IN ('complete', 'ready', 'enforcing')
            AND lazyrep_internal.describe_index(indexrelid) = definition);
END $$;

-- Hides a built index from the planner and from pg_dump until its commit. It fires in the last
-- transaction of CREATE INDEX CONCURRENTLY, so no other one sees the index as valid.
CREATE OR REPLACE FUNCTION lazyrep_internal.on_index_build_end() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    built_id text;
BEGIN
    IF TG_TAG <> 'CREATE INDEX' THEN
        RETURN;
    END IF;
    FOR built_id IN
        SELECT change_id FROM lazyrep_internal.index_changes
        WHERE state = 'building' AND process_id = lazyrep_pg_backend_pid()
    LOOP
        UPDATE pg_index SET indisvalid = false FROM pg_class c
        WHERE c.oid = indexrelid AND relname = lazyrep_internal.get_pending_name(built_id) AND indisvalid;
        IF FOUND THEN
            UPDATE lazyrep_internal.index_changes SET state = 'complete' WHERE change_id = built_id;
        END IF;
    END LOOP;
END $$;

-- Precedes the drop of the change's index, which no commit may use from then on.
CREATE OR REPLACE FUNCTION lazyrep_internal.abandon_index_change(requested_id text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.disable_pending_indexes(requested_id, false);
    UPDATE lazyrep_internal.index_changes SET state = 'abandoned'
    WHERE change_id = requested_id AND state <> 'reindexing';
    -- With unflushed counts of the dropped index, this backend could not reset its statistics in renumber_index.
    PERFORM pg_stat_force_next_flush();
END $$;

-- The committed form of CREATE INDEX CONCURRENTLY. It takes no lock that a reader or writer waits for,
-- unless this replica has not built the index. The definition's constants have unchecked input.
CREATE OR REPLACE FUNCTION lazyrep_internal.publish_index(
    change_id text, table_id regclass, index_name name, is_unique boolean, definition text)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    index_id regclass := lazyrep_internal.find_built_index(change_id);
    -- The log of 0.2.0 omits the statement's time zone.
    settings jsonb := jsonb_build_object('role', current_user) || coalesce(
        nullif(current_setting('lazyrep_internal.build_time_zone', true), '')::jsonb,
        lazyrep_internal.get_default_time_zone());
    statement text := format('CREATE %sINDEX %I ON %s %s',
        CASE WHEN is_unique THEN 'UNIQUE ' END, index_name, table_id, definition);
    context text;
BEGIN
    IF EXISTS (SELECT FROM pg_index WHERE indexrelid = index_id AND indrelid = table_id AND indisunique = is_unique)
        AND lazyrep_internal.describe_index(index_id) = definition
    THEN
        EXECUTE format('ALTER INDEX %s RENAME TO %I', index_id, index_name);
        UPDATE pg_index SET indisvalid = true WHERE indexrelid = index_id;
        PERFORM lazyrep_internal.invalidate_table(table_id);
        UPDATE lazyrep_internal.index_changes c SET state = 'committed' WHERE c.change_id = publish_index.change_id;
        RETURN;
    END IF;
    -- The definition qualifies the name of every function and operator of a client.
    IF strpos(definition, '.') > 0 THEN
        settings := settings || jsonb_build_object('search_path', lazyrep_internal.build_search_path(table_id));
    END IF;
    BEGIN
        PERFORM lazyrep_internal.apply_ddl(settings, statement, true);
    EXCEPTION WHEN OTHERS OR assert_failure THEN
        GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
        IF lazyrep_internal.is_server_error(SQLSTATE, context) THEN
            RAISE;
        END IF;
        -- Others have built it, so a function relies on the client's search_path, is not immutable or
        -- rejects a dead row.
        PERFORM set_config('lazyrep_internal.indexed_tables', ARRAY[table_id::text]::text, true);
        PERFORM set_config('lazyrep_internal.fallible_tables', ARRAY[table_id::text]::text, true);
        PERFORM lazyrep_internal.apply_ddl(settings, statement, false);
    END;
END $$;

-- The committed form of DROP INDEX CONCURRENTLY. The agent drops the pending index afterwards.
CREATE OR REPLACE FUNCTION lazyrep_internal.withdraw_index(change_id text, index_id regclass) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('ALTER INDEX %s RENAME TO %I', index_id, lazyrep_internal.get_pending_name(change_id));
    UPDATE pg_index SET indisvalid = false, indisunique = false, indisclustered = false, indisreplident = false
    WHERE indexrelid = index_id;
    PERFORM lazyrep_internal.invalidate_table(indrelid) FROM pg_index WHERE indexrelid = index_id;
    UPDATE lazyrep_internal.index_changes c SET state = 'committed' WHERE c.change_id = withdraw_index.change_id;
END $$;

-- Returns the statement that commits a change, or null if this replica's index is gone.
CREATE OR REPLACE FUNCTION lazyrep_internal.format_index_commit(requested_id text) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    change lazyrep_internal.index_changes;
BEGIN
    SELECT * INTO change FROM lazyrep_internal.index_changes
    WHERE change_id = requested_id AND state IN ('ready', 'enforcing');
    IF change.definition IS NULL THEN
        RETURN (SELECT format('SELECT lazyrep_internal.withdraw_index(%L, %L)', requested_id, indexrelid::regclass)
            FROM pg_index JOIN pg_class c ON c.oid = indexrelid
            WHERE indrelid = change.table_id AND relname = change.index_name
                AND lazyrep_internal.is_independent_index(indexrelid));
    END IF;
    RETURN (
        SELECT format('SELECT lazyrep_internal.publish_index(%1$L, %2$L, %3$L, %4$L, %5$L)'
                ' FROM lazyrep_set_config(''lazyrep_internal.build_time_zone'', %7$L, true);'
                ' SELECT lazyrep_internal.assign_index_id(%2$L, %3$L, %6$L)',
            requested_id, indrelid::regclass, change.index_name, indisunique, change.definition, change.reserved_id,
            coalesce(change.time_zone, '{}'))
        FROM lazyrep_internal.find_built_index(requested_id) index_id
        JOIN pg_index ON indexrelid = index_id JOIN pg_class c ON c.oid = indexrelid
        WHERE NOT lazyrep_internal.needs_ordinary_build(indexrelid)
            AND NOT EXISTS (SELECT FROM pg_class WHERE relname = change.index_name AND relnamespace = c.relnamespace));
END $$;

-- The statement that the dispatcher runs in the client's session once the replicas are ready. This
-- replica's index proves that the rows of the snapshot satisfy it, and certification covers later ones.
CREATE OR REPLACE PROCEDURE lazyrep_internal.commit_index_change(requested_id text)
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ @EVENT_PLANNER_SETTINGS@
    SET session_replication_role = replica AS $$
DECLARE
    changed_id oid := (SELECT table_id FROM lazyrep_internal.index_changes
        WHERE change_id = requested_id AND login = session_user AND state = 'enforcing');
    statement text := lazyrep_internal.format_index_commit(requested_id);
BEGIN
    PERFORM lazyrep_internal.require_agent_session();
    IF changed_id IS NULL OR statement IS NULL THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'a concurrent schema change has affected the index';
    END IF;
    PERFORM lazyrep_internal.record_agent_statement(statement);
    -- The commit aborts the older writers of the table, unless they belong to its group.
    INSERT INTO lazyrep_internal.events (kind, relation_id, first_value) VALUES ('L', changed_id, '');
    EXECUTE statement;
END $$;

-- Replicas do not scan a table again for a constraint that the origin has validated. Writers have
-- obeyed it since it was added as NOT VALID.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_validations(start_id bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.record_agent_statement(
        format('SELECT lazyrep_internal.mark_constraint_valid(%L, %L)', conrelid::regclass, conname))
    FROM lazyrep_internal.own_tables t,
        LATERAL (SELECT tableoid, ctid, xmin, cmin, * FROM pg_constraint WHERE conrelid = t.oid OFFSET 0) c
    WHERE convalidated AND contype IN ('c', 'f', 'n') AND lazyrep_internal.is_own_row(c.tableoid, c.ctid, c.xmin)
        AND c.cmin::text::bigint > start_id;
END $$;

-- Precedes a VALIDATE CONSTRAINT, which then has nothing to do.
CREATE OR REPLACE FUNCTION lazyrep_internal.mark_constraint_valid(table_id regclass, constraint_name name)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('LOCK TABLE ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', table_id);
    UPDATE pg_constraint SET convalidated = true WHERE conrelid = table_id AND conname = constraint_name;
    PERFORM lazyrep_internal.invalidate_table(table_id);
END $$;

-- Among equivalent unique indexes, a new foreign key uses the one with the lowest OID. Concurrent index
-- commands run outside the log, so that order can differ among replicas. This records the origin's choice.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_referenced_indexes(start_id bigint) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.record_agent_statement(format(
        'SELECT lazyrep_internal.set_referenced_index(%L, %L, %L)', conrelid::regclass, conname, conindid::regclass))
    FROM lazyrep_internal.own_tables t,
        LATERAL (SELECT tableoid, ctid, xmin, cmin, * FROM pg_constraint WHERE conrelid = t.oid OFFSET 0) c
    WHERE contype = 'f' AND lazyrep_internal.is_own_row(c.tableoid, c.ctid, c.xmin) AND int8in(cidout(c.cmin)) > start_id
        AND NOT lazyrep_internal.is_pending_index(conindid)
        AND EXISTS (SELECT FROM pg_index
            WHERE indrelid = confrelid AND indexrelid <> conindid AND indisunique AND indkey[0] = ANY (confkey));
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.set_referenced_index(
    table_id regclass, constraint_name name, index_id regclass)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    constraint_id oid;
    old_index_id oid;
BEGIN
    SELECT oid, conindid INTO STRICT constraint_id, old_index_id FROM pg_constraint
    WHERE conrelid = table_id AND conname = constraint_name;
    IF old_index_id <> index_id THEN
        UPDATE pg_constraint SET conindid = index_id WHERE oid = constraint_id;
        UPDATE pg_trigger SET tgconstrindid = index_id WHERE tgconstraint = constraint_id;
        UPDATE pg_depend SET refobjid = index_id
        WHERE classid = 'pg_constraint'::regclass AND objid = constraint_id
            AND refclassid = 'pg_class'::regclass AND refobjid = old_index_id;
    END IF;
END $$;

-- Maps the name of each index of table_id to its definition.
CREATE OR REPLACE FUNCTION lazyrep_internal.describe_indexes(table_id oid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT jsonb_object_agg(relname,
            concat(indisunique, contype, condeferrable, condeferred, lazyrep_internal.describe_index(indexrelid)))
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid
        LEFT JOIN pg_constraint ON conrelid = indrelid AND conindid = indexrelid AND contype <> 'f'
        WHERE indrelid = table_id AND NOT lazyrep_internal.is_pending_index(indexrelid));
END $$;

-- LIKE and partitions copy indexes in OID order too, and append a number to a name that is taken.
-- This records which index has got which name on the origin.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_index_names(start_id bigint, relation_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.record_agent_statement(format(
        'SELECT lazyrep_internal.set_index_names(%L, %L)', table_id::regclass, lazyrep_internal.describe_indexes(table_id)))
    FROM unnest(relation_ids) table_id
    WHERE (SELECT count(*) > 1 AND bool_or(relname ~ '_(idx|key|excl)[0-9]+$')
        FROM pg_index i JOIN pg_class c ON c.oid = indexrelid
        WHERE indrelid = table_id AND relpersistence <> 't'
            AND lazyrep_internal.is_own_row(i.tableoid, i.ctid, i.xmin) AND int8in(cidout(i.cmin)) > start_id);
END $$;

-- Permutes the names of the indexes of table_id, so that describe_indexes returns expected.
CREATE OR REPLACE FUNCTION lazyrep_internal.set_index_names(table_id regclass, expected jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    actual jsonb := lazyrep_internal.describe_indexes(table_id::oid);
    schema_id regnamespace := (SELECT relnamespace FROM pg_class WHERE oid = table_id::oid);
    temporary_prefix uuid := gen_random_uuid();
    old_names text[];
    new_names text[];
BEGIN
    SELECT array_agg(a.key), array_agg(e.key) INTO old_names, new_names
    FROM (SELECT *, row_number() OVER (PARTITION BY value ORDER BY key) FROM jsonb_each_text(actual)
        WHERE expected ->> key <> value) a
    JOIN (SELECT *, row_number() OVER (PARTITION BY value ORDER BY key) FROM jsonb_each_text(expected)
        WHERE actual ->> key <> value) e USING (value, row_number);
    IF old_names @> new_names THEN
        FOR i IN 1 .. cardinality(old_names) LOOP
            EXECUTE format('ALTER INDEX %s.%I RENAME TO %I', schema_id, old_names[i], concat(temporary_prefix, i));
        END LOOP;
        FOR i IN 1 .. cardinality(old_names) LOOP
            EXECUTE format('ALTER INDEX %s.%I RENAME TO %I', schema_id, concat(temporary_prefix, i), new_names[i]);
        END LOOP;
    END IF;
END $$;
