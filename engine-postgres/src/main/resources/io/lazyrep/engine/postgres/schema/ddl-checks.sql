-- Refusals of definitions that could make replicas differ, or make every applier fail.

-- The originals of two functions that transaction-ids.sql replaces.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_local_transaction_id() RETURNS bigint
LANGUAGE internal STABLE AS 'pg_current_xact_id_if_assigned';
CREATE OR REPLACE FUNCTION lazyrep_internal.get_local_transaction_status(bigint) RETURNS text
LANGUAGE internal STRICT STABLE AS 'pg_xact_status';

-- A function of the contrib module pageinspect, like read_page.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_page_items(
    page bytea, OUT lp smallint, OUT lp_off smallint, OUT lp_flags smallint, OUT lp_len smallint,
    OUT t_xmin xid, OUT t_xmax xid, OUT t_field3 int, OUT t_ctid tid, OUT t_infomask2 int, OUT t_infomask int,
    OUT t_hoff smallint, OUT t_bits text, OUT t_oid oid, OUT t_data bytea)
RETURNS SETOF record LANGUAGE C STRICT STABLE AS '$libdir/pageinspect', 'heap_page_items';

-- A frozen row keeps its xmin, which after a wraparound can equal any current or future transaction id.
-- Only the two bits of HEAP_XMIN_FROZEN in its header tell.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_frozen_row(table_id oid, row_id tid) RETURNS boolean
LANGUAGE plpgsql STRICT STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    address point := row_id::text;
BEGIN
    RETURN (SELECT t_infomask & 768 = 768
        FROM lazyrep_internal.list_page_items(lazyrep_internal.read_page(table_id::regclass::text, address[0]::bigint))
        WHERE lp = address[1]);
END $$;

-- Whether this transaction wrote the visible row with this tableoid, ctid and xmin. A row that is not
-- frozen is within 2^31 ids of the current one. At READ COMMITTED, the rows of later transactions are
-- visible once those have ended.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_own_row(table_id oid, row_id tid, row_xmin xid) RETURNS boolean
LANGUAGE sql STABLE
RETURN CASE WHEN age(row_xmin) > 0 OR lazyrep_internal.find_local_transaction_id() IS NULL THEN false
    WHEN lazyrep_internal.is_frozen_row(table_id, row_id) THEN false
    WHEN current_setting('transaction_isolation') = 'repeatable read' THEN true
    ELSE coalesce(lazyrep_internal.get_local_transaction_status(
        lazyrep_internal.find_local_transaction_id() + (
            (row_xmin::text::bigint - lazyrep_internal.find_local_transaction_id()) << 32 >> 32)
        ) = 'in progress', false) END;

-- DDL changes the newest catalog row of a relation. If another transaction has written that row after the
-- snapshot, as REINDEX and GRANT do, the snapshot still shows the older row. Capture would then read two
-- rows, or that of a dropped relation. Of a table that is newer than the snapshot, it would read only the rows that
-- this transaction has changed, which never include those of the system columns.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_relation_versions(relation_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    relation_id regclass := (
        SELECT oid FROM lazyrep_internal.user_relations WHERE oid = ANY (relation_ids)
        GROUP BY oid HAVING count(*) > 1 OR pg_describe_object('pg_class'::regclass, oid, 0) IS NULL
            OR (bool_or(relkind IN ('r', 'p', 'm')) AND (SELECT true FROM pg_attribute WHERE attrelid = oid AND attnum = -1) IS NULL)
        LIMIT 1);
BEGIN
    IF relation_id IS NOT NULL THEN
        RAISE serialization_failure USING SCHEMA = 'lazyrep_internal', MESSAGE =
            format('could not serialize access due to a concurrent change of relation %s', relation_id);
    END IF;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.list_called_functions(expression pg_node_tree)
RETURNS SETOF oid LANGUAGE sql IMMUTABLE AS $$
    SELECT match[1]::oid FROM regexp_matches(expression::text, ':(?:op)?funcid (\d+)', 'g') match
$$;

-- A cast through text counts as immutable, unless the expression has a type whose text form
-- depends on settings: bytea, money, date, timestamp, timestamptz or interval.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_immutable(expression pg_node_tree) RETURNS boolean
LANGUAGE sql STABLE AS $$
    SELECT expression::text !~ '\{(SQLVALUEFUNCTION|NEXTVALUEEXPR) '
        AND NOT (expression::text ~ '\{COERCEVIAIO '
            AND expression::text ~ ':(var|result|funcresult|)type(Id)? (17|790|1082|1114|1184|1186) ')
        AND NOT EXISTS (
            SELECT FROM lazyrep_internal.list_called_functions(expression) function_id
            JOIN pg_proc ON oid = function_id WHERE provolatile <> 'i')
$$;

-- The expressions that PostgreSQL evaluates when the applier plans a statement or writes a row.
CREATE OR REPLACE VIEW lazyrep_internal.row_expressions (table_id, expression) AS
    SELECT conrelid, conbin FROM pg_constraint WHERE contype = 'c' AND conrelid >= 16384
    UNION ALL SELECT indrelid, indexprs FROM pg_index WHERE indexprs IS NOT NULL
    UNION ALL SELECT indrelid, indpred FROM pg_index WHERE indpred IS NOT NULL
    UNION ALL SELECT stxrelid, stxexprs FROM pg_statistic_ext WHERE stxexprs IS NOT NULL
    UNION ALL SELECT adrelid, adbin FROM pg_attrdef
        JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE attgenerated <> ''
    UNION ALL SELECT relid::oid, partexprs FROM pg_partitioned_table, pg_partition_tree(partrelid)
        WHERE partexprs IS NOT NULL;

-- Whether values of a type hold object ids, which differ between replicas.
CREATE OR REPLACE FUNCTION lazyrep_internal.holds_object_ids(type_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT typtype = 'e' OR (oid < 10000 AND typname ~ '^(reg|aclitem)') OR EXISTS (
            SELECT FROM unnest(lazyrep_internal.list_component_types(type_id)) component_id
            WHERE lazyrep_internal.holds_object_ids(component_id))
        FROM pg_type WHERE oid = type_id);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.list_component_types(type_id oid) RETURNS oid[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(
        SELECT typbasetype FROM pg_type WHERE oid = type_id AND typtype = 'd'
        UNION SELECT typelem FROM pg_type WHERE oid = type_id AND typlen = -1 AND typelem <> 0
        UNION SELECT rngsubtype FROM pg_range WHERE type_id IN (rngtypid, rngmultitypid)
        UNION SELECT atttypid FROM pg_type JOIN pg_attribute ON attrelid = typrelid
            WHERE oid = type_id AND attnum > 0 AND NOT attisdropped);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.check_definitions(command_tag text, relation_ids oid[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    changes_used_function boolean := false;
BEGIN
    PERFORM lazyrep_internal.check_referenced_indexes(relation_ids);
    -- An import passes an empty command_tag, and runs outside an event trigger.
    PERFORM lazyrep_internal.check_generated_names() WHERE command_tag <> '';
    PERFORM lazyrep_internal.check_identity_rules(command_tag, relation_ids);
    IF command_tag ~ '^(CREATE|ALTER) (FUNCTION|ROUTINE)' THEN
        changes_used_function := EXISTS (SELECT FROM pg_event_trigger_ddl_commands() command,
            LATERAL (SELECT FROM pg_depend WHERE refclassid = command.classid AND refobjid = command.objid
                AND classid IN ('pg_constraint'::regclass, 'pg_operator'::regclass) LIMIT 1) dependent);
    END IF;
    PERFORM lazyrep_internal.refuse(
        format('%s relation %s cannot be replicated',
            CASE relkind WHEN 'f' THEN 'foreign' ELSE 'unlogged' END, r.oid::regclass),
        CASE relkind WHEN 'f' THEN 'Use an ordinary or a temporary table.'
            ELSE 'Remove UNLOGGED, or run CREATE or ALTER as a statement of its own.' END)
    FROM lazyrep_internal.user_relations r
    WHERE r.oid = ANY (relation_ids) AND (relkind = 'f' OR relpersistence = 'u');

    PERFORM lazyrep_internal.refuse(
        format('check constraint %I is not immutable, so a replica could reject a committed row',
            conname),
        'Use only immutable functions in CHECK, or test the condition in a trigger.')
    FROM pg_constraint c
    WHERE conrelid = ANY (0::oid || CASE WHEN changes_used_function
            THEN ARRAY(SELECT oid FROM lazyrep_internal.user_relations) ELSE relation_ids END)
        AND c.oid::bigint >= 16384 AND contype = 'c' AND connamespace <> pg_my_temp_schema()
        AND CASE WHEN lazyrep_internal.is_own_row(c.tableoid, c.ctid, c.xmin) OR changes_used_function
            THEN NOT lazyrep_internal.is_immutable(conbin) END;

    PERFORM lazyrep_internal.refuse(
        format('%s would also fire when a replica applies committed rows', object_name),
        'Use ENABLE without ALWAYS or REPLICA.')
    FROM (
        SELECT tgrelid, format('trigger %I', tgname) FROM pg_trigger WHERE tgenabled IN ('A', 'R')
        UNION ALL
        SELECT ev_class, format('rule %I', rulename) FROM pg_rewrite WHERE ev_enabled IN ('A', 'R')
    ) enabled (table_id, object_name)
    JOIN lazyrep_internal.user_relations r ON r.oid = table_id
    WHERE table_id = ANY (relation_ids);

    PERFORM lazyrep_internal.refuse(
        format('the hash partition key of %s depends on object ids, which differ between replicas',
            partrelid::regclass),
        'Use LIST partitioning for an enum or reg* type.')
    FROM pg_partitioned_table p
    WHERE partrelid = ANY (relation_ids) AND partstrat = 'h' AND lazyrep_internal.is_own_row(p.tableoid, p.ctid, p.xmin) AND EXISTS (
        SELECT FROM (
            SELECT atttypid FROM pg_attribute WHERE attrelid = partrelid AND attnum = ANY (partattrs)
            UNION ALL SELECT match[1]::oid
                FROM regexp_matches(partexprs::text, ':\w*type (\d+)', 'g') match
        ) key_types (type_id)
        WHERE lazyrep_internal.holds_object_ids(type_id));

    PERFORM lazyrep_internal.check_publications();
    PERFORM lazyrep_internal.refuse('subscriptions are not supported', 'Use lazyrep import to copy a database.')
    WHERE command_tag ~ 'SUBSCRIPTION';
END $$;

-- The checks that a later statement of the same transaction may still satisfy.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_final_definitions(relation_ids oid[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.refuse(
        format('domain constraint %I is NOT VALID, so a replica could reject a stored value',
            conname),
        'Correct the stored values, and add the constraint without NOT VALID.')
    FROM pg_constraint WHERE conrelid = 0 AND contypid >= 16384 AND NOT convalidated;

    PERFORM lazyrep_internal.refuse(
        format('the owner of table %s cannot execute %s, which its constraints or indexes call',
            table_id::regclass, function_id::regprocedure),
        'Replicas apply rows as the owner. Grant EXECUTE to that role.')
    FROM (SELECT * FROM lazyrep_internal.row_expressions WHERE table_id = ANY (relation_ids) OFFSET 0) e,
        LATERAL (SELECT relowner FROM lazyrep_internal.user_relations WHERE oid = table_id OFFSET 0) r,
        lazyrep_internal.list_called_functions(expression) function_id
    WHERE NOT has_function_privilege(relowner, function_id, 'EXECUTE');
END $$;

-- Whether this transaction has written a catalog row that hash_schema_names reads.
CREATE OR REPLACE FUNCTION lazyrep_internal.has_own_object_names() RETURNS boolean
LANGUAGE plpgsql SET enable_seqscan = on AS $$
BEGIN
    RETURN EXISTS (SELECT FROM (
        SELECT tableoid, ctid, xmin FROM pg_class UNION ALL SELECT tableoid, ctid, xmin FROM pg_namespace
        UNION ALL SELECT tableoid, ctid, xmin FROM pg_proc UNION ALL SELECT tableoid, ctid, xmin FROM pg_type
    ) objects WHERE lazyrep_internal.is_own_row(tableoid, ctid, xmin));
END $$;

-- The expressions that this transaction has stored after the command start_id, with their constants
-- evaluated. A command locks the relations whose expressions it stores.
CREATE OR REPLACE FUNCTION lazyrep_internal.describe_new_expressions(start_id bigint, is_confined boolean)
RETURNS text LANGUAGE plpgsql @OUTPUT_SETTINGS@ AS $$
DECLARE
    locked_ids oid[] := lazyrep_internal.list_own_changed_relations();
    table_ids oid[] := ARRAY(SELECT oid FROM lazyrep_internal.user_relations WHERE oid = ANY (locked_ids));
BEGIN
    RETURN (SELECT coalesce(string_agg(line, ' ' ORDER BY line COLLATE "C"), '') FROM (
        SELECT cmin, pg_get_expr(adbin, adrelid) FROM pg_attrdef
            WHERE adrelid = ANY (table_ids) AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
        UNION ALL SELECT cmin, pg_get_constraintdef(oid) FROM pg_constraint
            WHERE conrelid = ANY (CASE WHEN is_confined THEN table_ids ELSE table_ids || 0::oid END)
                AND contype = 'c' AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
        UNION ALL SELECT cmin, pg_get_indexdef(indexrelid) FROM pg_index
            WHERE indrelid = ANY (table_ids) AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
                AND coalesce(indexprs, indpred) IS NOT NULL AND NOT lazyrep_internal.is_pending_index(indexrelid)
        UNION ALL SELECT cmin, pg_get_ruledef(oid) FROM pg_rewrite
            WHERE ev_class = ANY (table_ids) AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
        UNION ALL SELECT cmin, concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid))
            FROM pg_policy WHERE polrelid = ANY (table_ids) AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
        UNION ALL SELECT cmin, pg_get_triggerdef(oid) FROM pg_trigger
            WHERE tgrelid = ANY (table_ids) AND tgqual IS NOT NULL AND NOT tgisinternal
                AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
        UNION ALL SELECT cmin, pg_get_partkeydef(partrelid) FROM pg_partitioned_table
            WHERE partrelid = ANY (table_ids) AND partexprs IS NOT NULL AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
        UNION ALL SELECT cmin, (SELECT pg_get_expr(relpartbound, 0) FROM pg_class WHERE oid = inhrelid)
            FROM pg_inherits
            WHERE start_id < 0 AND inhrelid = ANY (table_ids) AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
        UNION ALL SELECT cmin, typdefault FROM pg_type
            WHERE NOT is_confined AND typdefault IS NOT NULL AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
        UNION ALL SELECT cmin, concat(pg_get_expr(proargdefaults, 0), pg_get_function_sqlbody(oid))
            FROM pg_proc
            WHERE NOT is_confined AND oid >= 16384 AND coalesce(proargdefaults, prosqlbody) IS NOT NULL
                AND lazyrep_internal.is_own_row(tableoid, ctid, xmin) AND pronamespace <> pg_my_temp_schema()
    ) lines (command_id, line)
    WHERE command_id::text::bigint > start_id);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.hash_own_expressions(is_confined boolean) RETURNS text
LANGUAGE sql AS 'SELECT pg_catalog.md5(lazyrep_internal.describe_new_expressions(-1, is_confined))';

-- A hash of a relation's definition without its expressions, or '' if it does not exist. It contains no
-- object id, and nothing that local maintenance changes.
CREATE OR REPLACE FUNCTION lazyrep_internal.hash_definition(relation_name text) RETURNS text
LANGUAGE plpgsql STABLE @OUTPUT_SETTINGS@ AS $$
DECLARE
    relation_id oid := to_regclass(relation_name);
BEGIN
    RETURN (SELECT coalesce(md5(string_agg(line, ' ' ORDER BY line COLLATE "C")), '') FROM (
        SELECT concat_ws(' ', relkind, relispartition, relrowsecurity, relforcerowsecurity, relacl)
            FROM pg_class WHERE oid = relation_id
        UNION ALL SELECT concat_ws(' ', attnum, attname, format_type(atttypid, atttypmod), attnotnull,
                attgenerated, attcollation::regcollation, attacl)
            FROM pg_attribute WHERE attrelid = relation_id AND attnum > 0 AND NOT attisdropped
        UNION ALL SELECT concat_ws(' ', conname, contype, conkey, confkey, convalidated, condeferrable,
                condeferred, confupdtype, confdeltype)
            FROM pg_constraint WHERE conrelid = relation_id
        UNION ALL SELECT concat_ws(' ', indkey, indisunique, indisready)
            FROM pg_index WHERE indrelid = relation_id AND NOT lazyrep_internal.is_pending_index(indexrelid)
        UNION ALL SELECT concat_ws(' ', tgname, tgtype, tgenabled)
            FROM pg_trigger WHERE tgrelid = relation_id AND NOT tgisinternal
        UNION ALL SELECT concat_ws(' ', polname, polcmd, polpermissive) FROM pg_policy WHERE polrelid = relation_id
    ) lines (line));
END $$;

-- A JSON object with the hash of each relation that this transaction has locked or granted on.
CREATE OR REPLACE FUNCTION lazyrep_internal.hash_own_definitions() RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT coalesce(jsonb_object_agg(name, lazyrep_internal.hash_definition(name)), '{}')::text
        FROM lazyrep_internal.user_relations, format('%I.%I', nspname, relname) name
        WHERE oid = ANY (ARRAY(SELECT relation_id FROM lazyrep_internal.own_relations
            UNION SELECT relation_id FROM lazyrep_internal.own_events WHERE kind = 'g')));
END $$;

-- The same object with the current hashes of its relations.
CREATE OR REPLACE FUNCTION lazyrep_internal.rehash_definitions(hashes jsonb) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(name, lazyrep_internal.hash_definition(name)), '{}')::text
        FROM jsonb_object_keys(hashes) name);
END $$;

-- PostgreSQL turns 'now' and 'today' into constants. The trial apply finds those that change at once.
-- This finds the others: a stored date that is near the current one and is not in the statement.
-- Only a statement with such a word, an escape or a continued string can have one.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_relative_dates(start_id bigint, statement text)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF statement !~* $re$today|tomorrow|yesterday|(?<![a-z_])now(?![a-z_]|\s*\()|\\|u&|'\s*(--[^\n]*)?[\n\r]\s*('|--)$re$
    THEN
        RETURN;
    END IF;
    PERFORM lazyrep_internal.refuse(
        'the definition would store the current date as a constant, which replicas cannot repeat',
        format('Use current_date or now(), or write the date as the literal %L.', day))
    FROM lazyrep_internal.describe_new_expressions(
            start_id, NOT EXISTS (SELECT FROM lazyrep_internal.own_events WHERE kind = 'G')) expressions,
        LATERAL (SELECT (current_date + days)::text FROM generate_series(-2, 2) days) near (day)
    WHERE strpos(expressions, day) > 0 AND strpos(statement, day) = 0;
END $$;

-- A generated name, such as orders_id_seq1, has a number because the previous name is in use. If that is
-- invisible, an uncommitted relation has it, and other replicas would choose it. A name near the limit of
-- 63 bytes can be truncated, so its predecessor is unknown, and only the trial detects the difference.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_generated_names() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    generated_name name;
    generated_id oid;
    hidden_name name;
BEGIN
    SELECT relname, c.oid, previous_name INTO generated_name, generated_id, hidden_name
    FROM pg_event_trigger_ddl_commands() command JOIN pg_class c ON c.oid = command.objid,
        regexp_match(relname, '^(.*_(?:pkey|key|idx|seq|excl))([1-9][0-9]{0,8})$') AS parts,
        concat(parts[1], nullif(parts[2]::integer - 1, 0)) AS previous_name
    WHERE command.command_tag IN ('CREATE SEQUENCE', 'CREATE INDEX') AND octet_length(relname) < 59
        AND parts IS NOT NULL
        AND to_regclass(relnamespace::regnamespace::text || '.' || quote_ident(previous_name)) IS NULL
        -- The index of a constraint also avoids the names of the schema's other constraints.
        AND NOT (parts[1] ~ '(key|excl)$' AND EXISTS (
            SELECT FROM pg_constraint WHERE conname = previous_name::name AND connamespace = relnamespace))
        AND NOT EXISTS (
            SELECT FROM lazyrep_internal.own_events WHERE CASE WHEN kind = '['
                THEN convert_from(second_value, 'UTF8') ~* substring(relname::text FROM '_[a-z]+[0-9]+$') END);
    IF FOUND THEN
        -- The unique index of pg_class waits for that transaction, so a retry finds its outcome.
        BEGIN
            UPDATE pg_class SET relname = hidden_name WHERE oid = generated_id;
        EXCEPTION WHEN unique_violation THEN
        END;
        RAISE serialization_failure USING SCHEMA = 'lazyrep_internal', MESSAGE =
            format('the generated name "%s" depends on a concurrent transaction', generated_name);
    END IF;
END $$;
