-- Privileges and event triggers, after every function exists.

REVOKE ALL ON FUNCTION
    lazyrep_internal.capture_binary_row, lazyrep_internal.capture_text_row,
    lazyrep_internal.capture_plain_text_row,
    lazyrep_internal.capture_truncate, lazyrep_internal.on_ddl_start, lazyrep_internal.on_drop,
    lazyrep_internal.on_table_rewrite, lazyrep_internal.on_ddl_end,
    lazyrep_internal.refuse_ddl_in_row_expression, lazyrep_internal.on_index_build_end,
    lazyrep_internal.renumber_objects
FROM PUBLIC;

-- Event triggers fire in the order of their names.
DO $$
DECLARE
    missing record;
BEGIN
    FOR missing IN
        SELECT * FROM (VALUES
            ('lazyrep_1_publish_ddl_settings', 'ddl_command_start', 'publish_ddl_settings'),
            ('lazyrep_2_ddl_start', 'ddl_command_start', 'on_ddl_start'),
            ('lazyrep_drop', 'sql_drop', 'on_drop'),
            ('lazyrep_table_rewrite', 'table_rewrite', 'on_table_rewrite'),
            ('lazyrep_ddl_end', 'ddl_command_end', 'on_ddl_end'),
            ('lazyrep_index_build_end', 'ddl_command_end', 'on_index_build_end'),
            ('lazyrep_applier_guard', 'ddl_command_start', 'refuse_ddl_in_row_expression')
        ) triggers (trigger_name, event, function_name)
        WHERE trigger_name NOT IN (SELECT evtname FROM pg_event_trigger)
    LOOP
        EXECUTE format('CREATE EVENT TRIGGER %I ON %I EXECUTE FUNCTION lazyrep_internal.%I()',
            missing.trigger_name, missing.event, missing.function_name);
    END LOOP;
END $$;
ALTER EVENT TRIGGER lazyrep_applier_guard ENABLE REPLICA;
ALTER EVENT TRIGGER lazyrep_index_build_end ENABLE REPLICA;

SELECT lazyrep_internal.discard_index_changes();
SELECT lazyrep_internal.restore_index_ids();
SELECT lazyrep_internal.derive_old_ids(false);
SELECT lazyrep_internal.prepare_scanner(relowner)
FROM (SELECT DISTINCT relowner FROM lazyrep_internal.user_relations) owners;
-- Inheritance children of formats 1 to 3 lack these triggers, and others can lack a column.
SELECT lazyrep_internal.install_identity_triggers(oid, relkind = 'r') FROM lazyrep_internal.user_relations
WHERE relkind IN ('r', 'p') AND oid IN (
    SELECT inhrelid FROM pg_inherits UNION SELECT attrelid FROM pg_attribute WHERE attidentity <> '');
SELECT lazyrep_internal.hide_objects();
SELECT lazyrep_internal.finish_schema_change();
