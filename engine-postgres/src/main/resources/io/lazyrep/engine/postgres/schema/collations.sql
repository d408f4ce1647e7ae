-- Indexes, constraints and partition bounds depend on the order of text, so every replica must have
-- the same version of each collation that the schema uses.

-- pg_depend has no rows for pinned objects, whose OIDs are below 12000. This searches the definitions
-- for those pinned collations whose order depends on a library, such as "unicode".
CREATE OR REPLACE FUNCTION lazyrep_internal.list_used_pinned_collations() RETURNS SETOF oid
LANGUAGE plpgsql STABLE ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    collation_id oid;
BEGIN
    FOR collation_id IN SELECT oid FROM pg_collation WHERE oid < '12000' AND collprovider = 'i' LOOP
        IF EXISTS (SELECT FROM pg_attribute WHERE attrelid >= '16384' AND attcollation = collation_id AND NOT attisdropped)
            OR EXISTS (SELECT FROM pg_type WHERE oid >= '16384' AND typcollation = collation_id)
            OR EXISTS (SELECT FROM pg_range WHERE rngcollation = collation_id)
            OR EXISTS (SELECT FROM pg_partitioned_table WHERE collation_id = ANY (partcollation))
            OR EXISTS (
                SELECT FROM (
                    SELECT oid, conbin FROM pg_constraint
                    UNION ALL SELECT oid, adbin FROM pg_attrdef
                    UNION ALL SELECT oid, typdefaultbin FROM pg_type
                    UNION ALL SELECT indexrelid, indexprs FROM pg_index
                    UNION ALL SELECT indexrelid, indpred FROM pg_index
                    UNION ALL SELECT partrelid, partexprs FROM pg_partitioned_table
                    UNION ALL SELECT oid, ev_action FROM pg_rewrite
                    UNION ALL SELECT oid, ev_qual FROM pg_rewrite
                    UNION ALL SELECT oid, polqual FROM pg_policy
                    UNION ALL SELECT oid, polwithcheck FROM pg_policy
                    UNION ALL SELECT oid, tgqual FROM pg_trigger WHERE NOT tgisinternal
                    UNION ALL SELECT oid, prosqlbody FROM pg_proc) trees (object_id, tree)
                WHERE object_id >= '16384' AND strpos(tree::text, concat(' :collOid ', collation_id, ' ')) > 0)
        THEN
            RETURN NEXT collation_id;
        END IF;
    END LOOP;
END $$;

CREATE OR REPLACE VIEW lazyrep_internal.used_collations AS
    SELECT 'the default collation' AS name,
        format('ALTER DATABASE %I REFRESH COLLATION VERSION', datname) AS refresh_statement,
        datcollversion AS recorded_version,
        pg_database_collation_actual_version(oid) AS library_version
    FROM pg_database WHERE datname = current_database()
    UNION ALL
    SELECT 'collation ' || qualified_name,
        format('ALTER COLLATION %s REFRESH VERSION', qualified_name),
        collversion, pg_collation_actual_version(oid)
    FROM pg_collation, format('%s.%I', collnamespace::regnamespace, collname) qualified_name
    WHERE oid IN (SELECT refobjid FROM pg_depend WHERE refclassid = 'pg_collation'::regclass
            UNION ALL SELECT lazyrep_internal.list_used_pinned_collations())
        AND NOT pg_is_other_temp_schema(collnamespace) AND collprovider <> 'd';

-- The value of postgres.collation that describes this database. The column's name varies by release.
CREATE OR REPLACE VIEW lazyrep_internal.database_locale AS
    SELECT CASE datlocprovider WHEN 'c' THEN datcollate
            ELSE CASE datlocprovider WHEN 'i' THEN 'icu:' ELSE 'builtin:' END
                || coalesce(columns ->> 'datlocale', columns ->> 'daticulocale') END AS collation_name,
        datctype AS ctype_name
    FROM pg_database d, to_jsonb(d) columns WHERE datname = current_database();

CREATE OR REPLACE FUNCTION lazyrep_internal.describe_collations() RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT jsonb_object_agg(name, library_version) FROM lazyrep_internal.used_collations)
        || (SELECT jsonb_build_object('the database locale', collation_name || ' and ' || ctype_name)
            FROM lazyrep_internal.database_locale);
END $$;

-- The last step of every schema change. `expected` is describe_collations() of its origin.
CREATE OR REPLACE FUNCTION lazyrep_internal.require_collations(expected jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    differences text;
BEGIN
    SELECT string_agg(format('%s is %s here and %s in the cluster', key,
        coalesce(actual.value, 'unversioned'), coalesce(origin.value, 'unversioned')), '; ')
    INTO differences
    FROM jsonb_each_text(lazyrep_internal.describe_collations()) actual
    JOIN jsonb_each_text(expected) origin USING (key)
    WHERE actual.value IS DISTINCT FROM origin.value AND (key = 'the database locale'
        OR current_setting('lazyrep_internal.accepts_collation_versions', true) IS DISTINCT FROM 'true');
    IF differences IS NOT NULL THEN
        RAISE collation_mismatch USING MESSAGE = differences
            || '. Give every replica the same postgres.collation and the same collation libraries.';
    END IF;
END $$;
