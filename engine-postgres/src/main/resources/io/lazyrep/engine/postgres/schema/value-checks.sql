-- Refusals of values whose image would not give every replica the same row, or the same index.

-- An SQL condition that holds if the row with the alias "t" refers to a missing object, or NULL. Such
-- a reference is printed as its OID, which names another object, or none, on other replicas.
CREATE OR REPLACE FUNCTION lazyrep_internal.build_dangling_condition(table_id oid)
RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT string_agg(
            lazyrep_internal.build_loss_condition(atttypid, format('t.%I', attname), true), ' OR ')
        FROM pg_attribute
        WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped AND attgenerated <> 'v'
            AND (atttypid >= 10000 OR atttypid::regtype::text ~ '^(reg|aclitem|pg_)'));
END $$;

-- Whether no row of the table needs a check. A composite type can gain a field without DDL on the table.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_plain_text(table_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN lazyrep_internal.build_dangling_condition(table_id) IS NULL AND NOT EXISTS (
        SELECT FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped
            AND (lazyrep_internal.can_lose_information(atttypid)
                OR EXISTS (SELECT FROM lazyrep_internal.expand_type(atttypid) WHERE typtype = 'c')));
END $$;

-- Checks new_row, or every row of the table if new_row is NULL.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_object_references(table_id oid, new_row anyelement)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    condition text := lazyrep_internal.build_dangling_condition(table_id);
    is_dangling boolean;
BEGIN
    IF condition IS NULL THEN
        RETURN;
    END IF;
    IF num_nulls(new_row) = 1 THEN
        is_dangling := lazyrep_internal.has_matching_row(table_id, condition);
    ELSE
        EXECUTE format('SELECT %s FROM (SELECT ($1).*) t', condition) INTO is_dangling USING new_row;
    END IF;
    IF is_dangling THEN
        PERFORM lazyrep_internal.refuse(
            format('a row of table %s cannot be replicated: it refers to an object that does not exist',
                table_id::regclass),
            'Store the name as text.');
    END IF;
END $$;

-- Follows the last statement of a transaction that drops objects. The locks make it conflict with the
-- concurrent writers of the tables that it reads.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_dropped_references() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    candidate record;
BEGIN
    IF NOT EXISTS (SELECT FROM lazyrep_internal.own_events
        WHERE (kind = 'D' AND first_value = 'false')
            OR (kind = 'Q' AND position('DROP ROLE ' IN first_value) = 1))
    THEN
        RETURN;
    END IF;
    FOR candidate IN
        SELECT oid::regclass AS table_id, relkind,
            lazyrep_internal.build_dangling_condition(oid) AS condition
        FROM pg_class WHERE oid = ANY (ARRAY(SELECT lazyrep_internal.list_referencing_relations()))
            AND relkind IN ('r', 'm') AND relpersistence = 'p' AND relispopulated
    LOOP
        CONTINUE WHEN candidate.condition IS NULL;
        IF candidate.relkind = 'r' THEN
            BEGIN
                EXECUTE format('LOCK TABLE ONLY %s IN SHARE MODE', candidate.table_id);
                PERFORM lazyrep_internal.lock_scanned_table(candidate.table_id);
            EXCEPTION WHEN syntax_error OR undefined_table OR invalid_schema_name THEN
                IF pg_relation_filenode(candidate.table_id) IS NOT NULL THEN
                    RAISE serialization_failure USING MESSAGE = format(
                        'table %s was renamed concurrently', candidate.table_id);
                END IF;
            END;
        END IF;
        -- The snapshot can list a table that has since been dropped, whose id then prints as a number.
        CONTINUE WHEN pg_relation_filenode(candidate.table_id) IS NULL;
        IF lazyrep_internal.has_matching_row(candidate.table_id, candidate.condition) THEN
            PERFORM lazyrep_internal.refuse(
                format('table %s would keep the id of a dropped object, which differs between replicas',
                    candidate.table_id),
                'Update or delete those rows first, or change the column to text.');
        END IF;
    END LOOP;
END $$;

-- An SQL condition that is true for a row with a key on which GiST or SP-GiST can
-- overflow or underflow, depending on the other entries. With coordinates between 1e-100 and 1e100,
-- distances and areas cannot. The result is NULL if the table has no such index.
CREATE OR REPLACE FUNCTION lazyrep_internal.build_extreme_key_condition(table_id oid)
RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT string_agg(format($sql$CASE WHEN %s THEN concat(%s) ~ 'e[+-][0-9]{3}|[0-9]{100}' END$sql$,
                coalesce(pg_get_expr(indpred, indrelid), 'true'),
                pg_get_indexdef(indexrelid, key_number, false)), ' OR ')
        FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am am ON am.oid = relam,
            generate_series(1, indnkeyatts) key_number
        WHERE indrelid = table_id AND amname IN ('gist', 'spgist') AND EXISTS (
            SELECT FROM pg_attribute, lazyrep_internal.expand_type(atttypid)
            WHERE (attrelid, attnum) IN ((indexrelid, key_number), (indrelid, indkey[key_number - 1]))
                AND (typcategory = 'G' OR typname IN ('numeric', 'float4', 'float8'))));
END $$;

-- Runs a script as the table's owner, and rolls it back. It can create tables without a schema, which are
-- temporary unless the owner lacks that privilege.
CREATE OR REPLACE FUNCTION lazyrep_internal.try_as_owner(table_id oid, script text, argument anyelement)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    owner_id regrole := (SELECT relowner FROM pg_class WHERE oid = table_id);
    schema_name text := 'pg_temp';
    is_complete boolean := false;
BEGIN
    IF NOT has_database_privilege(owner_id, current_database(), 'TEMP') THEN
        schema_name := gen_random_uuid();
        EXECUTE format('CREATE SCHEMA %I AUTHORIZATION %s', schema_name, owner_id);
    END IF;
    PERFORM lazyrep_internal.run_as(
        owner_id, jsonb_build_object('search_path', quote_ident(schema_name)), script, argument, false)
    WHERE owner_id IS NOT NULL;
    is_complete := true;
    RAISE SQLSTATE 'LZ002';
EXCEPTION WHEN SQLSTATE 'LZ002' THEN
    IF NOT is_complete THEN
        RAISE;
    END IF;
END $$;

-- The applier calls it directly before it commits a change of a row type.
CREATE OR REPLACE FUNCTION lazyrep_internal.exclude_row_type_readers() RETURNS void
LANGUAGE plpgsql AS 'BEGIN PERFORM lazyrep_pg_advisory_xact_lock(0, 0); END';

-- Fails unless the table's columns have the types, and keeps them so. It needs READ COMMITTED. A table
-- lock would wait for the client's own LOCK TABLE.
CREATE OR REPLACE FUNCTION lazyrep_internal.lock_row_type(table_name text, type_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_pg_advisory_xact_lock_shared(0, 0);
    IF type_ids <> ARRAY(SELECT atttypid FROM pg_attribute
        WHERE attrelid = table_name::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum)
    THEN
        RAISE serialization_failure USING MESSAGE = 'a concurrent schema change has changed its columns';
    END IF;
END $$;
