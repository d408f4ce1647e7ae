-- What the database's owner may grant and set for monitoring. See journal/slow-queries.md.

-- Before PostgreSQL 16, CREATEROLE can grant any role that is not a superuser, such as pg_execute_server_program. So the
-- other predefined roles become superusers. They have no members and cannot log in.
-- Later versions require ADMIN OPTION. The owner gets it without the roles' privileges.
DO $$
DECLARE
    monitoring_roles CONSTANT regrole[] := '{pg_monitor, pg_read_all_stats, pg_read_all_settings, pg_stat_scan_tables}';
BEGIN
    IF current_setting('server_version_num')::integer < 160000 THEN
        UPDATE pg_authid SET rolsuper = NOT rolsuper
        WHERE rolname ~ '^pg_' AND rolname <> 'pg_database_owner' AND rolsuper = (oid = ANY (monitoring_roles::oid[]));
    ELSE
        -- An operator can have granted one directly.
        UPDATE pg_auth_members SET admin_option = true
        WHERE roleid = ANY (monitoring_roles::oid[]) AND grantor = 10 AND NOT admin_option
            AND member = (SELECT datdba FROM pg_database WHERE datname = current_database());
        INSERT INTO pg_auth_members (oid, roleid, member, grantor, admin_option, inherit_option, set_option)
        -- The ids are unique in this catalog, equal on all replicas, and below those that the counter assigns.
        SELECT role_id, role_id, datdba, 10, true, false, false
        FROM unnest(monitoring_roles::oid[]) role_id, pg_database
        WHERE datname = current_database()
            AND NOT EXISTS (SELECT FROM pg_auth_members WHERE (roleid, member, grantor) = (role_id, datdba, 10::oid));
    END IF;
END $$;

-- For the applier's statements that contain a password verifier.
CREATE OR REPLACE FUNCTION lazyrep_internal.run_private_statement(statement text) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE statement;
END $$;
REVOKE ALL ON FUNCTION lazyrep_internal.run_private_statement FROM PUBLIC;

-- The name under which StoredLogThreshold.java stores log_min_duration_statement.
GRANT SET ON PARAMETER lazyrep.log_min_duration TO pg_database_owner;

-- Has the server validate the stored values. The SET clause reverts their assignment.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_log_thresholds() RETURNS void
LANGUAGE plpgsql SET log_min_duration_statement = -1 AS $$
BEGIN
    PERFORM lazyrep_set_config('log_min_duration_statement', substr(setting, strpos(setting, '=') + 1), true)
    FROM pg_db_role_setting, unnest(setconfig) setting WHERE starts_with(lower(setting), 'lazyrep.log_min_duration=');
END $$;
