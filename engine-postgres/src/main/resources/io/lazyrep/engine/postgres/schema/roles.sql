-- Replication of roles and of the database's own settings and privileges. Their commands fire no
-- event trigger, so the state is compared instead. The log then holds password verifiers, which
-- are the same on every replica, and never a password.

CREATE OR REPLACE FUNCTION lazyrep_internal.store_role_settings(
    role_id oid, is_for_database boolean, settings text[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    database_id oid := coalesce(
        (SELECT oid FROM pg_database WHERE is_for_database AND datname = current_database()), 0);
BEGIN
    DELETE FROM pg_db_role_setting WHERE setdatabase = database_id AND setrole = role_id;
    INSERT INTO pg_db_role_setting (setdatabase, setrole, setconfig)
    SELECT database_id, role_id, settings WHERE settings IS NOT NULL;
END $$;

-- Adds an entry to the database's privileges, or removes it if is_grantable is null. The superuser's
-- GRANT would record the owner as the grantor, and the real grantor's REVOKE would then have no effect.
CREATE OR REPLACE FUNCTION lazyrep_internal.store_database_privilege(
    grantee_id regrole, grantor_id regrole, privilege text, is_grantable boolean)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    target pg_database := (SELECT d FROM pg_database d WHERE datname = current_database());
BEGIN
    PERFORM lazyrep_internal.record_origins();
    DELETE FROM lazyrep_internal.role_origins WHERE (kind, role_id, detail) = ('database', grantee_id, grantor_id::oid::text)
        AND privilege = 'CREATE';
    target.datacl := ARRAY(
        -- An item has the form grantee=privileges/grantor, and makeaclitem takes only one privilege.
        SELECT concat(left(item, -length(grantor_part) - 1), letters, grantor_part)::aclitem
        FROM (
            SELECT grantee, grantor, min(ordinality) AS ordinal, string_agg(
                concat(CASE privilege_type WHEN 'CONNECT' THEN 'c' ELSE left(privilege_type, 1) END,
                    CASE WHEN entries.is_grantable THEN '*' END), '') AS letters
            FROM (
                SELECT * FROM aclexplode(coalesce(target.datacl, acldefault('d', target.datdba))) WITH ORDINALITY
                WHERE (grantee, grantor, privilege_type) <> (grantee_id, grantor_id, privilege)
                UNION ALL SELECT grantor_id, grantee_id, privilege, is_grantable, NULL
                WHERE is_grantable IS NOT NULL) entries
            GROUP BY grantee, grantor) items,
            concat(makeaclitem(grantee, grantor, 'CONNECT', false)) item,
            substr(makeaclitem(0, grantor, 'CONNECT', false)::text, 3) grantor_part
        ORDER BY ordinal);
    -- An empty list must have one dimension, like the default of a column.
    target.datacl := coalesce(nullif(target.datacl, '{}'), acldefault('c', target.datdba));
    UPDATE pg_database SET datacl = target.datacl WHERE oid = target.oid;
    DELETE FROM pg_shdepend
    WHERE dbid = 0 AND classid = 'pg_database'::regclass AND objid = target.oid AND deptype = 'a';
    INSERT INTO pg_shdepend
    SELECT DISTINCT 0, 'pg_database'::regclass, target.oid, 0, 'pg_authid'::regclass, role_id, 'a'::"char"
    FROM aclexplode(target.datacl), unnest(ARRAY[grantee, grantor]) role_id
    WHERE role_id >= 16384 AND role_id <> target.datdba;
END $$;

-- For PrivilegedClause.java. Without the attribute, no role could dump a table with forced row security.
CREATE OR REPLACE FUNCTION lazyrep_internal.set_bypassrls(role_name name, is_granted boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF quote_ident(role_name)::regrole::oid < 16384 THEN
        RAISE insufficient_privilege USING MESSAGE = format('role %I is reserved', role_name);
    END IF;
    EXECUTE format('ALTER ROLE %I %sBYPASSRLS', role_name, CASE WHEN NOT is_granted THEN 'NO' END);
END $$;

-- The roles with REPLICATION. The server's own attribute would let them use the slots of one server.
CREATE TABLE IF NOT EXISTS lazyrep_internal.replication_roles (role_id oid NOT NULL);

CREATE OR REPLACE FUNCTION lazyrep_internal.store_replication(role_id regrole, is_granted boolean) RETURNS void
LANGUAGE sql AS $$
    DELETE FROM lazyrep_internal.replication_roles r WHERE r.role_id = $1;
    INSERT INTO lazyrep_internal.replication_roles SELECT $1 WHERE is_granted
$$;

CREATE OR REPLACE FUNCTION lazyrep_internal.set_replication(role_name name, is_granted boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- It refuses a reserved role, and writes the catalog row by which capture_shared_objects notices a change.
    PERFORM lazyrep_internal.set_bypassrls(
        role_name, (SELECT rolbypassrls FROM pg_authid WHERE oid = quote_ident(role_name)::regrole));
    PERFORM lazyrep_internal.store_replication(quote_ident(role_name)::regrole, is_granted);
END $$;

REVOKE ALL ON FUNCTION lazyrep_internal.set_bypassrls, lazyrep_internal.set_replication FROM PUBLIC;
GRANT EXECUTE ON FUNCTION lazyrep_internal.set_bypassrls, lazyrep_internal.set_replication TO pg_database_owner;

-- A session identifies its role by a key, which is the same on every replica and is never reused. A
-- role that was not created through the log has its first name as its key.
CREATE TABLE IF NOT EXISTS lazyrep_internal.assigned_role_keys (role_id oid PRIMARY KEY, role_key text NOT NULL);

CREATE OR REPLACE VIEW lazyrep_internal.role_keys AS
    SELECT oid, coalesce(role_key, rolname::text) AS role_key
    FROM pg_authid LEFT JOIN lazyrep_internal.assigned_role_keys ON role_id = oid;

-- Follows CREATE ROLE. With a null new_key, it precedes a renaming, and keeps the current key.
CREATE OR REPLACE FUNCTION lazyrep_internal.assign_role_key(role_name name, new_key text) RETURNS void
LANGUAGE sql AS $$
    DELETE FROM lazyrep_internal.assigned_role_keys WHERE role_id NOT IN (SELECT oid FROM pg_authid);
    INSERT INTO lazyrep_internal.assigned_role_keys
    SELECT oid, coalesce(new_key, role_key) FROM lazyrep_internal.role_keys WHERE oid = quote_ident(role_name)::regrole
    ON CONFLICT (role_id) DO UPDATE SET role_key = excluded.role_key
$$;

-- The dispatchers enforce a connection limit for sessions. The server would apply it to pooled backends,
-- so it is stored as a number below -1, which the server ignores.
CREATE OR REPLACE FUNCTION lazyrep_internal.encode_connection_limits() RETURNS void
LANGUAGE sql AS 'UPDATE pg_authid SET rolconnlimit = -2 - least(rolconnlimit, 2147483646) WHERE rolconnlimit >= 0';

CREATE OR REPLACE VIEW pg_catalog.pg_roles AS
SELECT rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin,
    rolreplication OR oid IN (TABLE lazyrep_internal.replication_roles) AS rolreplication,
    CASE WHEN rolconnlimit < -1 THEN -2 - rolconnlimit ELSE rolconnlimit END AS rolconnlimit,
    '********'::text AS rolpassword, rolvaliduntil, rolbypassrls, setconfig AS rolconfig, oid
FROM pg_authid LEFT JOIN pg_db_role_setting ON oid = setrole AND setdatabase = 0;

-- One row for each object, with the statements that establish and remove it. An object without
-- apply_sql must not change, nor must one of a predefined role, whose statements are empty. The last three
-- columns are from the object's own catalog row, if it has one.
CREATE OR REPLACE VIEW lazyrep_internal.shared_objects
    (rank, identity, role_name, apply_sql, drop_sql, row_xmin, catalog_id, row_id) AS
WITH this_database AS (SELECT * FROM pg_database WHERE datname = current_database())
SELECT 1, oid::text, rolname::text,
    format('ALTER ROLE %I %sINHERIT %sCREATEROLE %sCREATEDB %sBYPASSRLS %sLOGIN CONNECTION LIMIT %s PASSWORD %L',
        rolname, CASE WHEN NOT rolinherit THEN 'NO' END, CASE WHEN NOT rolcreaterole THEN 'NO' END,
        CASE WHEN NOT rolcreatedb THEN 'NO' END, CASE WHEN NOT rolbypassrls THEN 'NO' END,
        CASE WHEN NOT rolcanlogin THEN 'NO' END,
        (SELECT rolconnlimit FROM pg_roles r WHERE r.oid = pg_authid.oid), rolpassword)
        || coalesce(' VALID UNTIL ' || quote_literal(rolvaliduntil), ''),
    format('DROP ROLE %I', rolname), xmin, tableoid, ctid
FROM pg_authid WHERE oid >= 16384
UNION ALL
SELECT 2, concat_ws(' ', lpad(options ->> 'oid', 10, '0'), roleid, member), NULL,
    CASE WHEN options ? 'set_option'
        THEN format('GRANT %s TO %s WITH ADMIN %s, INHERIT %s, SET %s%s', roleid::regrole,
            member::regrole, admin_option::text, options ->> 'inherit_option',
            options ->> 'set_option', granted_by)
        ELSE format('REVOKE %1$s FROM %2$s; GRANT %1$s TO %2$s%3$s', roleid::regrole,
            member::regrole, CASE WHEN admin_option THEN ' WITH ADMIN OPTION' END) END,
    format('REVOKE %s FROM %s%s', roleid::regrole, member::regrole, granted_by),
    membership.xmin, membership.tableoid, membership.ctid
FROM pg_auth_members membership, to_jsonb(membership) options,
    -- Since PostgreSQL 16, a membership has an id, more options and a grantor that matters.
    LATERAL (SELECT ' GRANTED BY ' || grantor::regrole::text WHERE options ? 'set_option'
        UNION ALL SELECT '' WHERE NOT options ? 'set_option') clause (granted_by)
WHERE member >= 16384
UNION ALL
SELECT 3, concat_ws(' ', setdatabase, setrole), NULL,
    CASE WHEN setdatabase IN (0, (SELECT oid FROM this_database))
        THEN format('%s%L)', call_prefix, setconfig) END,
    call_prefix || 'NULL)', xmin, tableoid, ctid
FROM pg_db_role_setting,
    format('SELECT lazyrep_internal.store_role_settings(%L::regrole, %L, ', setrole::regrole,
        setdatabase <> 0) call_prefix
UNION ALL
SELECT 4, concat_ws(' ', grantee::regrole, grantor::regrole, privilege_type, grantee, grantor), NULL,
    format('%s%L)', call_prefix, is_grantable), call_prefix || 'NULL)', NULL, NULL, NULL
FROM this_database, aclexplode(coalesce(datacl, acldefault('d', datdba))),
    format('SELECT lazyrep_internal.store_database_privilege(%L, %L, %L, ', grantee::regrole,
        grantor::regrole, privilege_type) call_prefix
UNION ALL
SELECT 5, concat_ws(' ', classoid, objoid), NULL,
    format('COMMENT ON %s %s IS %L', object.type, object.identity, description),
    format('COMMENT ON %s %s IS NULL', object.type, object.identity), xmin, tableoid, ctid
FROM pg_shdescription, pg_identify_object(classoid, objoid, 0) object
WHERE objoid >= 16384
UNION ALL
SELECT 6, concat_ws(' ', datname, datdba, datconnlimit, datistemplate, datallowconn), NULL, NULL,
    NULL, NULL, NULL, NULL
FROM this_database
UNION ALL
SELECT 7, oid::text, NULL, call_prefix || 'true)', call_prefix || 'false)', NULL, NULL, NULL
FROM pg_authid JOIN lazyrep_internal.replication_roles ON role_id = oid,
    format('SELECT lazyrep_internal.store_replication(%L, ', oid::regrole) call_prefix
UNION ALL
SELECT 8, concat_ws(' ', admin_option, roleid, member), NULL, '', '', xmin, tableoid, ctid
FROM pg_auth_members WHERE member < 16384
UNION ALL
SELECT 9, concat_ws(' ', description, classoid, objoid), NULL, '', '', xmin, tableoid, ctid
FROM pg_shdescription WHERE classoid = 'pg_authid'::regclass AND objoid < 16384;

-- The state at the applied version. The applier maintains it.
CREATE TABLE IF NOT EXISTS lazyrep_internal.applied_shared_objects (objects jsonb NOT NULL);

CREATE OR REPLACE FUNCTION lazyrep_internal.read_shared_objects() RETURNS jsonb
LANGUAGE plpgsql @OUTPUT_SETTINGS@ AS $$
BEGIN
    RETURN (SELECT jsonb_agg(to_jsonb(object) - '{row_xmin,catalog_id,row_id}'::text[] ORDER BY rank, identity)
        FROM lazyrep_internal.shared_objects object);
END $$;

-- Whether this transaction may have written one of the catalogs. The counters include recent
-- transactions of the same backend.
CREATE OR REPLACE FUNCTION lazyrep_internal.may_have_written(VARIADIC catalogs regclass[])
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    catalog_id oid;
BEGIN
    FOREACH catalog_id IN ARRAY catalogs LOOP
        IF pg_stat_get_xact_tuples_inserted(catalog_id) + pg_stat_get_xact_tuples_updated(catalog_id)
            + pg_stat_get_xact_tuples_deleted(catalog_id) > 0
        THEN
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END $$;

-- Refuses the stored defaults that lazyrep_check_settings refuses in a session, except those in
-- old_state, which is null or a result of read_shared_objects.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_stored_defaults(old_state jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM lazyrep_internal.refuse(
        format('the default %s of %s is not supported', setting,
            CASE setrole WHEN 0 THEN 'the database' ELSE 'role ' || setrole::regrole END),
        alternative)
    FROM pg_db_role_setting, unnest(setconfig) setting, lower(split_part(setting, '=', 2)) setting_value,
        LATERAL (SELECT CASE lower(split_part(setting, '=', 1))
            WHEN 'default_transaction_isolation' THEN CASE WHEN setting_value = 'serializable'
                THEN 'Use REPEATABLE READ, with SELECT ... FOR UPDATE on the rows that a decision depends on.' END
            WHEN 'standard_conforming_strings' THEN CASE WHEN NOT setting_value::boolean
                THEN 'Write strings with backslash escapes as E''...''.' END
            WHEN 'client_encoding' THEN CASE WHEN pg_encoding_to_char(pg_char_to_encoding(setting_value::name))
                    IN ('SJIS', 'SHIFT_JIS_2004', 'BIG5', 'GBK', 'UHC', 'GB18030', 'JOHAB')
                THEN 'Use UTF8.' END
            END) hint (alternative)
    WHERE alternative IS NOT NULL AND NOT EXISTS (
        SELECT FROM jsonb_populate_recordset(NULL::lazyrep_internal.shared_objects, old_state) earlier
        WHERE earlier.rank = 3 AND earlier.identity = concat_ws(' ', setdatabase, setrole)
            AND setting = ANY (regexp_split_to_array(earlier.apply_sql, '[{,}]')));
END $$;

-- PostgreSQL 15 does not let CREATEROLE alter a role with the native REPLICATION attribute. Later versions require
-- ADMIN OPTION on any role. old_state is a result of read_shared_objects.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_replication_roles(old_state jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('server_version_num')::integer >= 160000 OR pg_has_role(session_user, 'pg_database_owner', 'MEMBER') THEN
        RETURN;
    END IF;
    IF EXISTS (
        SELECT FROM lazyrep_internal.shared_objects later
        JOIN lazyrep_internal.replication_roles ON role_id::text = later.identity
        JOIN jsonb_populate_recordset(NULL::lazyrep_internal.shared_objects, old_state) earlier USING (rank, identity)
        WHERE rank = 1 AND later.apply_sql <> earlier.apply_sql AND later.role_name <> session_user
            AND lazyrep_internal.is_own_row(later.catalog_id, later.row_id, later.row_xmin))
    THEN
        RAISE insufficient_privilege USING MESSAGE = 'must be the owner of the database to alter a role with REPLICATION';
    END IF;
END $$;

-- The state that the log, and the statements that this transaction has recorded, establish.
CREATE OR REPLACE FUNCTION lazyrep_internal.read_captured_shared_objects() RETURNS jsonb
LANGUAGE plpgsql AS $$
BEGIN
    RETURN coalesce(
        (SELECT convert_from(first_value, 'UTF8')::jsonb FROM lazyrep_internal.own_events
            WHERE kind = 'R' ORDER BY command_id DESC LIMIT 1),
        (SELECT lazyrep_internal.omit_repeated_local_grants(lazyrep_internal.omit_dropped_local_roles(objects))
            FROM lazyrep_internal.applied_shared_objects));
END $$;

-- Follows CREATE ROLE, so that no later statement sees the id from this server's counter. A role that a routine
-- has created can already own an object or be in use, and then gets its id only from the replicas.
CREATE OR REPLACE FUNCTION lazyrep_internal.renumber_new_roles() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    old_id oid;
    new_id oid;
BEGIN
    PERFORM lazyrep_internal.require_agent_session();
    FOR old_id IN
        SELECT oid FROM pg_authid
        WHERE oid >= 16384 AND NOT lazyrep_internal.is_logged_id(oid)
            AND lazyrep_internal.is_own_row(tableoid, ctid, xmin) AND rolname <> current_setting('role')
            AND NOT EXISTS (SELECT FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass AND refobjid = pg_authid.oid)
            AND NOT lazyrep_internal.read_captured_shared_objects()
                @> jsonb_build_array(jsonb_build_object('rank', 1, 'identity', oid::text))
        ORDER BY oid
    LOOP
        new_id := lazyrep_internal.reserve_object_ids(1);
        UPDATE pg_auth_members SET roleid = new_id WHERE roleid = old_id;
        UPDATE pg_auth_members SET member = new_id WHERE member = old_id;
        UPDATE pg_auth_members SET grantor = new_id WHERE grantor = old_id;
        UPDATE pg_db_role_setting SET setrole = new_id WHERE setrole = old_id;
        UPDATE pg_shdescription SET objoid = new_id WHERE classoid = 'pg_authid'::regclass AND objoid = old_id;
        UPDATE pg_authid SET oid = new_id WHERE oid = old_id;
    END LOOP;
END $$;

-- Records the statements that repeat what changed since the last call in this transaction.
CREATE OR REPLACE FUNCTION lazyrep_internal.capture_shared_objects() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    old_state jsonb;
    new_state jsonb;
    statement text;
    statements text[] := '{}';
    local_roles name[];
    interim_prefix text;
BEGIN
    IF NOT lazyrep_internal.may_have_written(
        'pg_authid', 'pg_auth_members', 'pg_db_role_setting', 'pg_database', 'pg_shdescription')
    THEN
        RETURN;
    END IF;
    new_state := lazyrep_internal.read_shared_objects();
    old_state := lazyrep_internal.read_captured_shared_objects();
    IF new_state = old_state THEN
        RETURN;
    END IF;
    PERFORM lazyrep_internal.refuse(
        format('a stored default for %s would affect the sessions of the agent', setting_name),
        'Use SET in the session.')
    FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) setting_name
    WHERE setting_name = 'local_preload_libraries'
        OR (setrole = 0 AND setting_name IN ('transaction_timeout', 'default_table_access_method'));
    PERFORM lazyrep_internal.check_stored_defaults(old_state);
    PERFORM lazyrep_internal.check_log_thresholds();
    PERFORM lazyrep_internal.check_replication_roles(old_state);
    PERFORM lazyrep_internal.record_table_names();
    interim_prefix := gen_random_uuid();
    FOR statement IN
        SELECT CASE
            WHEN later.rank IS NULL THEN earlier.drop_sql
            -- The key is longer than any name.
            WHEN later.rank = 1 AND earlier.rank IS NULL
                THEN lazyrep_internal.format_name_release(later.role_name)
                || format('CREATE ROLE %1$I; SELECT lazyrep_internal.assign_role_id(%1$L, %2$L);'
                        ' SELECT lazyrep_internal.assign_role_key(%1$L, %3$L); ',
                    later.role_name,
                    CASE WHEN lazyrep_internal.is_logged_id(later.identity::oid) THEN later.identity::bigint
                        ELSE lazyrep_internal.reserve_object_ids(1) END,
                    encode(sha256(uuid_send(gen_random_uuid())), 'hex')) || later.apply_sql
            -- Otherwise the id of an old role would follow its name.
            WHEN releases_name
                THEN 'SELECT lazyrep_internal.complete_id_upgrade(); '
                || format('SELECT lazyrep_internal.assign_role_key(%1$L, NULL); ALTER ROLE %1$I RENAME TO %2$I',
                    earlier.role_name, interim_prefix || earlier.identity)
            WHEN later.role_name <> earlier.role_name
                THEN lazyrep_internal.format_name_release(later.role_name)
                    || format('ALTER ROLE %I RENAME TO %I; ', interim_prefix || earlier.identity, later.role_name)
                    || later.apply_sql
            ELSE later.apply_sql END
        FROM jsonb_populate_recordset(NULL::lazyrep_internal.shared_objects, old_state) earlier
        FULL JOIN jsonb_populate_recordset(NULL::lazyrep_internal.shared_objects, new_state) later
            ON later.rank = earlier.rank AND later.identity = earlier.identity
        -- Another role can take the name of a renamed one, so all of those names are released first.
        JOIN (VALUES (true), (false)) phases (releases_name)
            ON NOT releases_name OR later.role_name <> earlier.role_name
        WHERE later.rank IS NULL OR (
            (earlier.rank IS NULL OR later.apply_sql IS DISTINCT FROM earlier.apply_sql)
            -- The old state lacks what an operator has changed directly on this server since then.
            AND (later.rank, later.identity) IN (SELECT rank, identity FROM lazyrep_internal.shared_objects
                WHERE row_xmin IS NULL OR lazyrep_internal.is_own_row(catalog_id, row_id, row_xmin)))
        ORDER BY later.rank NULLS FIRST, releases_name DESC, later.identity, earlier.rank DESC, earlier.identity DESC
    LOOP
        IF statement IS NULL THEN
            PERFORM lazyrep_internal.refuse(
                'only the settings, privileges and comment of this database can be changed',
                'The cluster configuration determines its name and owner.');
        ELSIF statement = '' THEN
            PERFORM lazyrep_internal.refuse(
                'the memberships and the comment of a predefined role cannot be changed', 'Create a role of your own.');
        END IF;
        statements := statements || statement;
    END LOOP;
    SELECT lazyrep_internal.find_local_roles(array_to_string(statements, ' '), array_agg(oid), array_agg(rolname))
    INTO local_roles FROM (
        SELECT identity::oid, role_name::name
        FROM jsonb_populate_recordset(NULL::lazyrep_internal.shared_objects, old_state)
        WHERE rank = 1
        UNION SELECT oid, rolname FROM pg_authid WHERE NOT lazyrep_internal.is_own_row(tableoid, ctid, xmin)
    ) earlier_roles (oid, rolname);
    IF local_roles IS NOT NULL THEN
        statements := format('SELECT lazyrep_internal.create_missing_roles(%L)', local_roles) || statements;
    END IF;
    FOREACH statement IN ARRAY statements LOOP
        PERFORM lazyrep_internal.record_agent_statement(statement);
    END LOOP;
    INSERT INTO lazyrep_internal.events (kind, first_value)
    VALUES ('R', convert_to(new_state::text, 'UTF8'));
END $$;
