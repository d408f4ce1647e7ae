-- Measures the table data that a DDL command reads for a rewrite, a validation or an index build. Replicas
-- repeat that work, so the agent applies a transaction with much of it early.

-- For a table the number of its scans, and for an index that of the returned entries. Both can include earlier
-- transactions of the backend, so only a difference has a meaning.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_read_count(relation_id oid, relation_kind "char") RETURNS bigint
LANGUAGE sql
RETURN CASE WHEN relation_kind = 'i' THEN pg_stat_get_xact_tuples_returned(relation_id)
    ELSE pg_stat_get_xact_numscans(relation_id) END;

-- Precedes a command. Replicas do not repeat the query of CREATE TABLE AS or of a materialized view.
CREATE OR REPLACE FUNCTION lazyrep_internal.start_work_measurement(command_tag text, source text) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    read_counts text := '';
BEGIN
    IF command_tag ~ '^(CREATE INDEX|ALTER (TABLE|DOMAIN|TYPE|MATERIALIZED VIEW))$'
        OR (command_tag = 'CREATE TABLE' AND source ~* '\mpartition\M')
    THEN
        SELECT coalesce(jsonb_object_agg(oid, read_count), '{}') INTO read_counts
        FROM pg_class, lazyrep_internal.get_read_count(oid, relkind) read_count
        WHERE oid >= 16384 AND relkind IN ('r', 'm', 'i') AND read_count > 0;
    END IF;
    PERFORM lazyrep_set_config('lazyrep_internal.read_counts', read_counts, true);
END $$;

-- Follows the command, and records its work in bytes. The scan of a table whose expressions call a client's
-- function counts 100 times, which is the planner's default cost of such a function.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_work() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    index_entry_bytes CONSTANT integer := 64;
    start_counts jsonb := nullif(current_setting('lazyrep_internal.read_counts', true), '');
BEGIN
    IF start_counts IS NULL THEN
        RETURN;
    END IF;
    INSERT INTO lazyrep_internal.events (kind, first_value)
    SELECT 'w', convert_to(sum(read_count * CASE WHEN relkind = 'i' THEN index_entry_bytes
        WHEN EXISTS (SELECT FROM lazyrep_internal.row_expressions
            WHERE table_id = t.oid AND expression::text ~ ':(op)?funcid \d{5}') THEN 100 * pg_relation_size(t.oid)
        ELSE pg_relation_size(t.oid) END)::text, 'UTF8')
    FROM lazyrep_internal.own_tables t, LATERAL (SELECT lazyrep_internal.get_read_count(t.oid, relkind)
        - coalesce((start_counts ->> t.oid::text)::bigint, 0)) reads (read_count)
    WHERE relkind IN ('r', 'm', 'i') AND read_count > 0
    HAVING count(*) > 0;
END $$;
