-- The relations that a schema change touches. A change is confined if it is known to have changed
-- nothing else. See journal/confined-schema-changes.md.

CREATE OR REPLACE FUNCTION lazyrep_internal.is_relation_command(command_tag text) RETURNS boolean
LANGUAGE sql IMMUTABLE
RETURN command_tag ~ '^(CREATE|ALTER|DROP|REFRESH) (TABLE|INDEX|SEQUENCE|(MATERIALIZED )?VIEW|TRIGGER|POLICY|RULE|STATISTICS)$'
    OR command_tag IN ('CREATE TABLE AS', 'SELECT INTO', 'COMMENT', 'GRANT', 'REVOKE');

-- Follows GRANT or REVOKE, which neither lock nor report their objects. A command for a whole schema
-- would also change the relations that others create before it is applied.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_granted_relations(source text) RETURNS void
LANGUAGE plpgsql SET enable_seqscan = on AS $$
BEGIN
    IF source ~* '\mschema\M' OR EXISTS (
        SELECT FROM pg_event_trigger_ddl_commands() WHERE object_type NOT IN ('TABLE', 'SEQUENCE'))
    THEN
        INSERT INTO lazyrep_internal.events (kind) VALUES ('G');
        RETURN;
    END IF;
    INSERT INTO lazyrep_internal.events (kind, relation_id)
    SELECT 'g'::"char", oid FROM pg_class WHERE relacl IS NOT NULL AND lazyrep_internal.is_own_row(tableoid, ctid, xmin)
    UNION SELECT 'g', attrelid FROM pg_attribute
    WHERE (SELECT lazyrep_internal.may_have_written('pg_attribute')) AND lazyrep_internal.is_own_row(tableoid, ctid, xmin);
END $$;

-- The relations that this transaction has locked, dropped ones included. An index counts as its table.
CREATE OR REPLACE VIEW lazyrep_internal.own_relations AS
    SELECT coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = l.relation_id), l.relation_id) AS relation_id,
        bool_or(blocks_writers OR blocks_maintenance) AS is_changed
    FROM lazyrep_internal.own_locks l GROUP BY 1;

CREATE OR REPLACE FUNCTION lazyrep_internal.list_own_changed_relations() RETURNS oid[]
LANGUAGE plpgsql AS $$
BEGIN
    RETURN ARRAY(SELECT relation_id FROM lazyrep_internal.own_relations WHERE is_changed);
END $$;

-- The relations that a rule or a view's query names.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_rule_relations(rule_id oid) RETURNS SETOF oid
LANGUAGE sql STABLE AS $$
    SELECT refobjid FROM pg_depend
    WHERE classid = 'pg_rewrite'::regclass AND objid = rule_id AND refclassid = 'pg_class'::regclass AND deptype = 'n'
$$;

-- The events for a transaction's changes of relations through which statements reach the rows of others:
-- the parents with a changed column, trigger, policy or rule, and the relations that its new views name.
CREATE OR REPLACE FUNCTION lazyrep_internal.describe_indirect_changes()
RETURNS TABLE (kind "char", relation_id oid, view_name bytea) LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY
    SELECT 'd'::"char", t.oid, NULL::bytea FROM lazyrep_internal.own_tables t
    WHERE blocks_writers AND CASE WHEN EXISTS (SELECT FROM pg_class c WHERE c.oid = t.oid AND relhassubclass) THEN EXISTS (
        SELECT FROM (
            SELECT tableoid, ctid, xmin FROM pg_attribute WHERE attrelid = t.oid
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_attrdef WHERE adrelid = t.oid
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_trigger WHERE tgrelid = t.oid
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_policy WHERE polrelid = t.oid
            UNION ALL SELECT tableoid, ctid, xmin FROM pg_rewrite WHERE ev_class = t.oid
        ) definitions (catalog_id, row_id, row_xmin)
        WHERE lazyrep_internal.is_own_row(catalog_id, row_id, row_xmin)) END
    UNION
    SELECT 'v', lazyrep_internal.list_rule_relations(r.oid), lazyrep_internal.encode_fields(nspname, relname)
    FROM lazyrep_internal.own_tables t,
        LATERAL (SELECT oid, tableoid, ctid, xmin FROM pg_rewrite WHERE ev_class = t.oid OFFSET 0) r
    WHERE relkind = 'v' AND lazyrep_internal.is_own_row(r.tableoid, r.ctid, r.xmin);
END $$;

-- The relations that the statements so far can have read, or one row with 0 if they are unknown. The
-- exception handler of a routine releases the locks of its block.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_read_relations(has_handlers boolean)
RETURNS SETOF bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF has_handlers AND EXISTS (SELECT FROM lazyrep_count_routine_calls()) THEN
        RETURN NEXT 0;
    ELSE
        RETURN QUERY SELECT relation_id::bigint FROM lazyrep_internal.own_locks;
    END IF;
END $$;

-- The names that a relation occupies in its schema, besides its own. The name of a constraint matters
-- only to the generated names of others.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_part_names(table_id oid) RETURNS text[]
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(
        SELECT (SELECT relname FROM pg_class WHERE oid = indexrelid) FROM pg_index
        WHERE indrelid = table_id AND NOT lazyrep_internal.is_pending_index(indexrelid)
        UNION SELECT conname FROM pg_constraint
            WHERE conrelid = table_id AND conname ~ '_(pkey|key|excl|fkey|check|not_null)\d*$'
        ORDER BY 1);
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.hash_name(
    schema_name name, object_name name, kind "char", owner_id oid)
RETURNS bigint LANGUAGE sql STABLE
RETURN hashnameextended(pg_get_userbyid(owner_id),
    hashnameextended(object_name, hashnameextended(schema_name, kind::integer)));

-- The terms of a relation and its indexes in hash_schema_names.
CREATE OR REPLACE FUNCTION lazyrep_internal.hash_relation_names(table_id oid) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT coalesce(bit_xor(lazyrep_internal.hash_name(nspname, relname, relkind, relowner)), 0)
        FROM lazyrep_internal.user_relations
        WHERE oid = ANY (table_id || ARRAY(SELECT indexrelid FROM pg_index
            WHERE indrelid = table_id AND NOT lazyrep_internal.is_pending_index(indexrelid))));
END $$;

-- A hash of the names and owners of the schema's objects. Its terms are combined by XOR, so that a
-- confined change can replace those of its relations.
CREATE OR REPLACE FUNCTION lazyrep_internal.hash_schema_names() RETURNS bigint
LANGUAGE plpgsql @OUTPUT_SETTINGS@ SET enable_seqscan = on AS $$
BEGIN
    RETURN (
        SELECT coalesce(bit_xor(lazyrep_internal.hash_name(nspname, object_name, kind, owner_id)), 0)
        FROM (
            SELECT oid, nspname, 'N'::"char", nspowner FROM pg_namespace
            UNION ALL SELECT relnamespace, relname, relkind, relowner FROM pg_class WHERE oid >= 16384
                AND NOT (relname ~ '^lazyrep_pending_|_cc' AND lazyrep_internal.is_pending_index(oid))
            UNION ALL SELECT pronamespace, md5(oid::regprocedure::text), 'F', proowner FROM pg_proc
                WHERE oid >= 16384 AND pronamespace IN (SELECT oid FROM lazyrep_internal.user_schemas)
            UNION ALL SELECT typnamespace, typname, 'T', typowner FROM pg_type
                WHERE oid >= 16384 AND typrelid = 0 AND typarray <> 0
        ) objects (schema_id, object_name, kind, owner_id)
        JOIN lazyrep_internal.user_schemas n ON n.oid = schema_id);
END $$;

-- Whether this transaction has changed only relation_ids, and no other object depends on how. With
-- allows_new_objects, it may also have created types, routines and schemas.
CREATE OR REPLACE FUNCTION lazyrep_internal.is_confined(relation_ids oid[], allows_new_objects boolean)
RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM lazyrep_internal.own_events WHERE kind = 'G' AND (allows_new_objects
            AND encode(first_value, 'escape') ~ '^CREATE (TYPE|DOMAIN|FUNCTION|PROCEDURE|SCHEMA)$') IS NOT TRUE)
        -- These counters show what no event trigger reports, such as a role or a dropped function.
        AND NOT EXISTS (
            SELECT FROM pg_class
            WHERE oid < 10000 AND relkind = 'r' AND relname NOT IN ('pg_class', 'pg_attribute',
                    'pg_attrdef', 'pg_constraint', 'pg_index', 'pg_inherits', 'pg_partitioned_table',
                    'pg_trigger', 'pg_rewrite', 'pg_policy', 'pg_sequence', 'pg_type', 'pg_depend',
                    'pg_shdepend', 'pg_description', 'pg_statistic', 'pg_statistic_ext', 'pg_statistic_ext_data')
                AND CASE WHEN allows_new_objects THEN 0 ELSE pg_stat_get_xact_tuples_inserted(oid) END
                    + lazyrep_internal.count_client_updates(oid) + pg_stat_get_xact_tuples_deleted(oid) > 0)
        -- REASSIGN OWNED in a routine can change a type alone.
        AND (lazyrep_internal.count_client_updates('pg_shdepend'::regclass) = 0 OR NOT EXISTS (
            SELECT FROM pg_shdepend, LATERAL (SELECT tableoid, ctid, xmin FROM pg_type WHERE oid = objid OFFSET 0) t
            WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
                AND classid = 'pg_type'::regclass AND lazyrep_internal.is_own_row(t.tableoid, t.ctid, t.xmin)))
        AND NOT EXISTS (
            SELECT FROM pg_class c, LATERAL (SELECT tableoid, ctid, xmin, * FROM pg_type WHERE oid = reltype OFFSET 0) t
            WHERE c.oid = ANY (relation_ids) AND (
                -- The columns and functions of its row type change with it.
                EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass
                    AND refobjid = ANY (ARRAY[t.oid, t.typarray]) AND deptype <> 'i' OFFSET 0)
                -- A new name can hide a type from a statement, or rename an array type.
                OR (lazyrep_internal.is_own_row(t.tableoid, t.ctid, t.xmin) AND (t.typname ~ '^_' OR EXISTS (
                    SELECT FROM pg_type WHERE typname = t.typname AND typrelid = 0 OFFSET 0)))));
END $$;

-- The events that SchemaFootprint.java reads, or none if the change is not confined.
CREATE OR REPLACE FUNCTION lazyrep_internal.describe_footprint()
RETURNS TABLE (kind "char", relation_id oid, first_value bytea) LANGUAGE plpgsql AS $$
#variable_conflict use_column
DECLARE
    changed_ids oid[];
    locked_ids oid[];
BEGIN
    SELECT array_agg(DISTINCT relation_id) FILTER (WHERE is_changed), array_agg(DISTINCT relation_id)
    INTO changed_ids, locked_ids
    FROM (TABLE lazyrep_internal.own_relations
        UNION ALL SELECT relation_id, true FROM lazyrep_internal.own_events e
        WHERE kind IN ('L', 'g') AND (SELECT true FROM pg_index WHERE indexrelid = e.relation_id) IS NULL) relations;
    IF NOT lazyrep_internal.is_confined(changed_ids, false) THEN
        RETURN;
    END IF;
    RETURN QUERY
    SELECT 'P'::"char", id, (
        SELECT lazyrep_internal.encode_fields(VARIADIC
            ARRAY[lazyrep_internal.hash_relation_names(id)::text, nspname::text, relname::text]
                || lazyrep_internal.list_part_names(id))
        FROM lazyrep_internal.user_relations WHERE oid = id)
    FROM unnest(changed_ids) id
    UNION ALL SELECT 'p', id, NULL FROM unnest(locked_ids) id;
    RETURN QUERY
    SELECT 'H'::"char", 0::oid, lazyrep_internal.encode_fields(VARIADIC 'pg_catalog'::text || ARRAY(
        SELECT DISTINCT CASE WHEN match[1] IN ('$user', '"$user"') THEN settings ->> 'role' ELSE match[1] END
        FROM (SELECT DISTINCT convert_from(substr(first_value, 1,
                position(decode('00', 'hex') IN first_value) - 1), 'UTF8')::jsonb
            FROM lazyrep_internal.own_events WHERE kind = '[') starts (settings),
            regexp_matches(settings ->> 'search_path', '(?:"[^"]*")+|[^,\s]+', 'g') match));
END $$;
