-- Tells the roles and privileges of the log from local ones, which an operator has created directly on this
-- server. Other replicas lack those, and so does a cluster that replays the log.

-- Each role, and each privilege of a role that can decide whether DDL is permitted and whose command fires no
-- event trigger. role_id is 0 for PUBLIC. The last three columns are from the catalog row.
CREATE OR REPLACE VIEW lazyrep_internal.role_facts
    (kind, role_id, detail, description, catalog_id, row_id, row_xmin) AS
SELECT kind, oid, '', format('the attribute %s of %I', kind, rolname), tableoid, ctid, xmin
FROM pg_authid, LATERAL (VALUES ('role', true), ('SUPERUSER', rolsuper), ('INHERIT', rolinherit))
    attributes (kind, is_set)
WHERE oid >= 16384 AND is_set
UNION ALL
SELECT DISTINCT ON (2, 3) 'membership', member,
    concat_ws(' ', roleid, options ->> 'inherit_option', options ->> 'set_option'),
    format('the membership of %s in %s', member::regrole, roleid::regrole), m.tableoid, m.ctid, m.xmin
FROM pg_auth_members m, to_jsonb(m) options
WHERE member >= 16384
    AND (roleid >= 16384 OR roleid::regrole::text IN ('pg_read_all_data', 'pg_write_all_data', 'pg_maintain'))
UNION ALL
SELECT 'database', grantee, grantor::text,
    format('the privilege CREATE on the database of %s', CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END),
    d.tableoid, d.ctid, d.xmin
FROM pg_database d, aclexplode(datacl)
WHERE datname = current_database() AND privilege_type = 'CREATE' AND grantee <> datdba;

-- The rows of role_facts at the applied version. One that is missing here is local.
CREATE TABLE IF NOT EXISTS lazyrep_internal.role_origins (
    kind text, role_id oid, detail text, is_local boolean NOT NULL, PRIMARY KEY (kind, role_id, detail));

CREATE OR REPLACE VIEW lazyrep_internal.local_roles AS
SELECT oid FROM pg_authid WHERE oid >= 16384
EXCEPT SELECT role_id FROM lazyrep_internal.assigned_role_keys
EXCEPT SELECT role_id FROM lazyrep_internal.role_origins WHERE kind = 'role' AND NOT is_local
EXCEPT SELECT datdba FROM pg_database WHERE datname = current_database();

-- The roles that can log in at a dispatcher now.
CREATE OR REPLACE VIEW lazyrep_internal.login_roles AS
SELECT oid, rolname, rolpassword, rolvaliduntil FROM pg_authid
WHERE rolcanlogin AND NOT rolsuper AND oid NOT IN (TABLE lazyrep_internal.local_roles)
    AND starts_with(rolpassword, 'SCRAM-SHA-256$') AND coalesce(rolvaliduntil > clock_timestamp(), true)
    AND has_database_privilege(oid, current_database(), 'CONNECT');

-- For the auth_query of a connection pooler. It returns no row for a role that cannot log in.
CREATE OR REPLACE FUNCTION lazyrep_internal.get_verifier(role_name text) RETURNS TABLE (usename text, passwd text)
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT rolname::text, rolpassword FROM lazyrep_internal.login_roles WHERE rolname = role_name
$$;

REVOKE ALL ON FUNCTION lazyrep_internal.get_verifier FROM PUBLIC;
GRANT EXECUTE ON FUNCTION lazyrep_internal.get_verifier TO pg_database_owner;

-- Has a row if the cluster has no attached server. A role of formats 1 to 3 then gets a key, so that the
-- checksums cover it. On an attached server, it could be a local role from before the upgrade.
CREATE TABLE IF NOT EXISTS lazyrep_internal.adopts_old_roles ();

-- Runs in the applier's transactions that can change roles: what they have written is from the log. The first
-- call finds no history, and takes only what the log cannot create for local.
CREATE OR REPLACE FUNCTION lazyrep_internal.record_origins() RETURNS void
LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    is_first_call boolean := NOT EXISTS (SELECT FROM lazyrep_internal.role_origins);
BEGIN
    INSERT INTO lazyrep_internal.role_origins
    SELECT kind, role_id, detail, CASE WHEN kind = 'SUPERUSER' THEN true
        WHEN is_first_call THEN kind = 'role' AND role_id IN (
            SELECT oid FROM pg_authid WHERE rolsuper OR rolreplication
            UNION ALL SELECT member FROM pg_auth_members WHERE roleid < 16384)
        -- The statement of format_name_release has written this row.
        WHEN starts_with(pg_get_userbyid(role_id), concat('local_', role_id, '_')) THEN true
        ELSE NOT lazyrep_internal.is_own_row(catalog_id, row_id, row_xmin) END
    FROM lazyrep_internal.role_facts f
    WHERE NOT EXISTS (SELECT FROM lazyrep_internal.role_origins o
        WHERE (o.kind, o.role_id, o.detail) = (f.kind, f.role_id, f.detail))
    ON CONFLICT DO NOTHING;
    -- The statement of the log sets the whole row.
    UPDATE lazyrep_internal.role_origins o SET is_local = false FROM lazyrep_internal.role_facts f
    WHERE (o.kind, o.role_id, o.detail) = (f.kind, f.role_id, f.detail) AND is_local
        AND o.kind IN ('INHERIT', 'membership') AND lazyrep_internal.is_own_row(catalog_id, row_id, row_xmin);
    DELETE FROM lazyrep_internal.role_origins
    WHERE (kind, role_id, detail) NOT IN (SELECT kind, role_id, detail FROM lazyrep_internal.role_facts);
    IF EXISTS (TABLE lazyrep_internal.adopts_old_roles) THEN
        INSERT INTO lazyrep_internal.assigned_role_keys
        SELECT oid, rolname FROM pg_authid JOIN (
            SELECT role_id FROM lazyrep_internal.role_origins WHERE kind = 'role' AND NOT is_local
            EXCEPT SELECT role_id FROM lazyrep_internal.assigned_role_keys
            EXCEPT SELECT datdba FROM pg_database WHERE datname = current_database()) old_roles ON role_id = oid;
    END IF;
END $$;

-- Runs at each start.
CREATE OR REPLACE FUNCTION lazyrep_internal.configure_role_adoption(has_attached_servers boolean) RETURNS void
LANGUAGE sql AS $$
    DELETE FROM lazyrep_internal.adopts_old_roles;
    INSERT INTO lazyrep_internal.adopts_old_roles SELECT WHERE NOT has_attached_servers;
    SELECT lazyrep_internal.record_origins()
$$;

-- Those of the roles that source can name, and that may exist only on this server, because they have no
-- key from the log. Null if there is none.
CREATE OR REPLACE FUNCTION lazyrep_internal.find_local_roles(source text, role_ids oid[], role_names name[])
RETURNS name[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        WITH unkeyed AS MATERIALIZED (
            SELECT role_name FROM unnest(role_ids, role_names) roles (id, role_name)
            WHERE id >= 16384 AND id NOT IN (SELECT role_id FROM lazyrep_internal.assigned_role_keys
                UNION ALL SELECT datdba FROM pg_database WHERE datname = current_database()))
        SELECT array_agg(role_name) FROM unkeyed
        WHERE source ~* 'u&"' OR lazyrep_internal.list_words(role_name) <@ (SELECT lazyrep_internal.list_words(source)));
END $$;

-- Refuses DDL whose role has a privilege that the log has not granted. Its replay would lack that privilege. The
-- trial repeats the check, because the snapshot of the client's transaction hides later grants.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_local_privileges(settings jsonb, source text) RETURNS void
LANGUAGE plpgsql STABLE AS $$
DECLARE
    role_name name := (SELECT rolname FROM pg_authid
        WHERE oid >= 16384 AND rolname = coalesce(nullif(settings ->> 'role', 'none'), settings ->> 'session_authorization'));
BEGIN
    PERFORM lazyrep_internal.refuse(
        format('a schema change cannot use %s, which was given directly on a server', description),
        'Revoke it there, and grant it through a dispatcher.')
    FROM lazyrep_internal.role_facts LEFT JOIN lazyrep_internal.role_origins USING (kind, role_id, detail)
    WHERE role_name IS NOT NULL AND CASE WHEN kind = 'role' OR NOT coalesce(is_local, true) THEN false
        WHEN kind <> 'SUPERUSER' AND lazyrep_internal.is_own_row(catalog_id, row_id, row_xmin) THEN false
        -- The role of create_missing_roles has this attribute too.
        WHEN kind = 'INHERIT' AND role_id IN (TABLE lazyrep_internal.local_roles) THEN false
        WHEN role_id = 0 OR pg_has_role(role_name, role_id, 'USAGE') THEN true
        -- A new owner needs privileges of its own.
        ELSE source ~* '\m(owner|authorization)\M' AND pg_has_role(role_name, role_id, 'MEMBER')
            AND lazyrep_internal.list_words(pg_get_userbyid(role_id)) <@ lazyrep_internal.list_words(source) END;
END $$;

-- Adds the result of find_local_roles to the settings of a DDL step, which name roles too.
CREATE OR REPLACE FUNCTION lazyrep_internal.add_local_roles(settings jsonb, source text) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    PERFORM lazyrep_internal.check_local_privileges(settings, source);
    RETURN settings || jsonb_strip_nulls(jsonb_build_object('lazyrep_internal.local_roles', (
        SELECT lazyrep_internal.find_local_roles(
            concat_ws(' ', settings ->> 'role', settings ->> 'session_authorization', source),
            array_agg(oid), array_agg(rolname))::text
        FROM pg_authid)));
END $$;

-- Precedes the steps that name them. A server that lacks one gets a role without login.
CREATE OR REPLACE FUNCTION lazyrep_internal.create_missing_roles(role_names name[]) RETURNS void
LANGUAGE plpgsql STRICT AS $$
DECLARE
    role_name name;
BEGIN
    -- Those steps can write the row of a local role.
    PERFORM lazyrep_internal.record_origins();
    FOR role_name IN SELECT unnest(role_names) EXCEPT SELECT rolname FROM pg_authid LOOP
        EXECUTE format('CREATE ROLE %I', role_name);
        INSERT INTO lazyrep_internal.role_origins VALUES ('role', quote_ident(role_name)::regrole, '', true)
        ON CONFLICT (kind, role_id, detail) DO UPDATE SET is_local = true;
    END LOOP;
    IF FOUND THEN
        -- finish_confined_change keeps the stored state.
        UPDATE lazyrep_internal.applied_shared_objects SET objects = lazyrep_internal.read_shared_objects();
    END IF;
END $$;

-- Follows a replay that has failed for lack of role_name: formats 1 to 3 do not list the local roles that a
-- step names. Returns false if that cannot be the cause, because this server has lost a role of the log.
CREATE OR REPLACE FUNCTION lazyrep_internal.create_unlisted_role(role_name name) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_authid WHERE rolname = role_name) OR EXISTS (
        SELECT FROM lazyrep_internal.role_origins
        WHERE kind = 'role' AND NOT is_local AND role_id NOT IN (SELECT oid FROM pg_authid))
    THEN
        RETURN false;
    END IF;
    PERFORM lazyrep_internal.create_missing_roles(ARRAY[role_name]);
    RETURN true;
END $$;

-- Returns the statement that precedes a new use of role_name. Another server, or a base backup, can have a
-- local role of that name. It is renamed, because the new role must not get its attributes and privileges.
CREATE OR REPLACE FUNCTION lazyrep_internal.format_name_release(role_name text) RETURNS text
LANGUAGE sql STABLE AS $$
    SELECT format('UPDATE pg_authid SET rolname = concat(''local_'', oid, ''_'', rolname) WHERE rolname = %L'
        ' AND oid NOT IN (SELECT role_id FROM lazyrep_internal.assigned_role_keys); ', role_name)
$$;

-- Returns old_state, a result of read_shared_objects, without the objects of the local roles that an operator
-- has dropped directly on this server. A DROP ROLE of this transaction would still hold its lock.
CREATE OR REPLACE FUNCTION lazyrep_internal.omit_dropped_local_roles(old_state jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
    dropped_ids text[] := ARRAY(
        SELECT object ->> 'identity' FROM jsonb_array_elements(old_state) object WHERE object ->> 'rank' = '1'
        EXCEPT SELECT oid::text FROM pg_authid
        EXCEPT SELECT role_id::text FROM lazyrep_internal.assigned_role_keys);
BEGIN
    IF dropped_ids = '{}' THEN
        RETURN old_state;
    END IF;
    dropped_ids := ARRAY(SELECT unnest(dropped_ids) EXCEPT SELECT objid::text FROM pg_lock_status()
        WHERE pid = lazyrep_pg_backend_pid() AND classid = 'pg_authid'::regclass AND mode = 'AccessExclusiveLock');
    -- The ids of an object's roles are among the last two words of its identity.
    RETURN (SELECT jsonb_agg(object ORDER BY ordinal)
        FROM jsonb_array_elements(old_state) WITH ORDINALITY objects (object, ordinal),
            string_to_array(object ->> 'identity', ' ') words
        WHERE NOT words[cardinality(words) - 1:] && dropped_ids);
END $$;

-- Returns old_state without the local grants whose catalog rows this transaction has written. An operator can have
-- revoked one since, and its new grant must reach the log.
CREATE OR REPLACE FUNCTION lazyrep_internal.omit_repeated_local_grants(old_state jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT jsonb_agg(object ORDER BY ordinal)
        FROM jsonb_array_elements(old_state) WITH ORDINALITY objects (object, ordinal)
        WHERE NOT EXISTS (
            SELECT FROM lazyrep_internal.role_facts JOIN lazyrep_internal.role_origins USING (kind, role_id, detail)
            WHERE is_local AND lazyrep_internal.is_own_row(catalog_id, row_id, row_xmin) AND CASE kind
                WHEN 'membership' THEN object ->> 'rank' = '2'
                    AND object ->> 'identity' = concat_ws(' ', split_part(detail, ' ', 1), role_id)
                WHEN 'database' THEN object ->> 'rank' = '4'
                    AND object ->> 'identity' ~ concat_ws(' ', ' CREATE', role_id, detail || '$') END));
END $$;
