-- Fails if a catalog row names a missing object, or if a B-tree disagrees with its table.
BEGIN;
CREATE EXTENSION amcheck SCHEMA public;
DO $$
DECLARE
    reference record;
    dangling_count bigint;
BEGIN
    FOR reference IN
        SELECT * FROM pg_get_catalog_foreign_keys() WHERE pkcols = '{oid}'
    LOOP
        EXECUTE format('SELECT count(*) FROM (SELECT %s(%I)::oid FROM %s EXCEPT SELECT oid FROM %s EXCEPT SELECT 0) ids',
            CASE WHEN reference.is_array THEN 'unnest' END, reference.fkcols[1], reference.fktable, reference.pktable)
        INTO dangling_count;
        ASSERT dangling_count = 0, reference::text;
    END LOOP;
    ASSERT NOT EXISTS (SELECT FROM pg_depend WHERE pg_describe_object(classid, objid, objsubid) IS NULL
        OR pg_describe_object(refclassid, refobjid, refobjsubid) IS NULL), 'pg_depend';
    ASSERT NOT EXISTS (SELECT FROM pg_shdepend WHERE pg_describe_object(classid, objid, objsubid) IS NULL), 'pg_shdepend';
    FOR reference IN
        SELECT match FROM pg_rewrite, regexp_matches(ev_action, '(:\w+) (\d{5,})', 'g') match
        WHERE ev_class = to_regclass('public.summary') AND match[2]::oid NOT IN (
            SELECT oid FROM pg_class UNION SELECT oid FROM pg_type
            UNION SELECT oid FROM pg_proc UNION SELECT oid FROM pg_operator)
    LOOP
        RAISE 'the view names a missing object: %', reference;
    END LOOP;
    PERFORM count(concat(stavalues1, stavalues2, stavalues3)) FROM pg_statistic;
    PERFORM count(most_common_vals) FROM pg_stats_ext;
    PERFORM public.bt_index_check(oid::regclass, true) FROM pg_class
    WHERE relkind = 'i' AND relam = 403 AND relnamespace IN ('public'::regnamespace, 'pg_catalog'::regnamespace);
END $$;
ROLLBACK;
