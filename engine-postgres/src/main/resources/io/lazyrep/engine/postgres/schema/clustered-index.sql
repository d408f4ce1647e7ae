-- CLUSTER runs on each replica outside the log. The index that it would mark is therefore logged before it,
-- and the command itself changes no definition.

-- The committed form of the choice. Unlike ALTER TABLE, it accepts an index that is invalid on this replica.
CREATE OR REPLACE FUNCTION lazyrep_internal.mark_clustered_index(index_id regclass) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    table_id regclass := (SELECT indrelid FROM pg_index WHERE indexrelid = index_id);
BEGIN
    EXECUTE format('ALTER TABLE ONLY %s SET WITHOUT CLUSTER', table_id);
    UPDATE pg_index SET indisclustered = true WHERE indexrelid = index_id;
    PERFORM lazyrep_internal.invalidate_table(table_id);
END $$;

-- Whether CLUSTER lets the session's role rewrite the table.
CREATE OR REPLACE FUNCTION lazyrep_internal.may_cluster(table_id oid) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
    role_name name := coalesce(nullif(current_setting('role'), 'none'), session_user);
BEGIN
    IF current_setting('server_version_num')::integer >= 170000 THEN
        RETURN has_table_privilege(role_name, table_id, 'MAINTAIN');
    END IF;
    RETURN (SELECT pg_has_role(role_name, relowner, 'USAGE') FROM pg_class WHERE oid = table_id);
END $$;

-- The dispatcher calls this before CLUSTER ... USING. For a partitioned table, CLUSTER marks the indexes of
-- the leaf partitions that the role may rewrite. If it will fail for a name or a privilege, this does nothing.
CREATE OR REPLACE PROCEDURE lazyrep_internal.log_clustered_index(table_id regclass, index_name name)
LANGUAGE plpgsql SECURITY DEFINER @OUTPUT_SETTINGS@ @EVENT_PLANNER_SETTINGS@
    SET session_replication_role = replica AS $$
DECLARE
    chosen record;
BEGIN
    FOR chosen IN
        SELECT leaf.indexrelid::regclass AS index_id, leaf.indrelid::regclass AS leaf_id, r.relname
        FROM pg_index named JOIN pg_class c ON c.oid = named.indexrelid
            LEFT JOIN pg_partition_tree(CASE WHEN c.relkind = 'I' THEN c.oid END) tree ON true
            JOIN pg_index leaf ON leaf.indexrelid = coalesce(tree.relid::oid, c.oid)
            JOIN lazyrep_internal.user_relations r ON r.oid = leaf.indexrelid
        WHERE named.indrelid = table_id AND c.relname = index_name AND named.indisvalid AND r.relkind = 'i'
            AND NOT leaf.indisclustered
            AND lazyrep_internal.may_cluster(table_id) AND lazyrep_internal.may_cluster(leaf.indrelid)
        ORDER BY leaf.indrelid
    LOOP
        IF current_setting('transaction_read_only')::boolean THEN
            PERFORM lazyrep_internal.refuse('CLUSTER can choose another index only in a read-write transaction',
                'Run ALTER TABLE ... CLUSTER ON first.');
        END IF;
        PERFORM lazyrep_internal.require_agent_session();
        -- This fails like CLUSTER for an index that cannot order the table.
        EXECUTE format('ALTER TABLE ONLY %s CLUSTER ON %I', chosen.leaf_id, chosen.relname);
        PERFORM lazyrep_internal.record_table_names();
        PERFORM lazyrep_internal.record_agent_statement(
            format('SELECT lazyrep_internal.mark_clustered_index(%L)', chosen.index_id));
    END LOOP;
END $$;
