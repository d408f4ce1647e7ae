-- The statements that recreate the source's roles, with their settings and their privileges on the
-- database. No role keeps an attribute with which it could write without being replicated.
WITH this_database AS (SELECT * FROM pg_database WHERE datname = current_database()),
roles AS (SELECT * FROM pg_roles WHERE rolname !~ '^pg_' AND rolname NOT IN (@OWNER@, @AGENT@)),
source_privileges AS (
  SELECT entry.* FROM this_database, aclexplode(coalesce(datacl, acldefault('d', datdba))) entry),
-- A superuser needs no entry in the source, and a predefined role loses its members.
role_privileges AS (
  SELECT roles.oid AS grantee, grantor, privilege_type, is_grantable
  FROM source_privileges JOIN roles ON roles.oid = grantee
    OR CASE WHEN pg_get_userbyid(grantee) ~ '^pg_' THEN pg_has_role(roles.oid, grantee, 'USAGE') END
  UNION ALL SELECT oid, 0::oid, unnest(ARRAY['CONNECT', 'CREATE']), false FROM roles WHERE rolsuper
  UNION ALL SELECT grantee, grantor, privilege_type, is_grantable FROM source_privileges WHERE grantee = 0),
own_settings AS (
  SELECT setrole, setdatabase, setting, setting_name
  FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) setting_name
  WHERE setdatabase IN (0, (SELECT oid FROM this_database))
    AND (setrole = 0 OR pg_get_userbyid(setrole) !~ '^pg_') AND @IS_IMPORTED_SETTING@),
date_style_parts (pattern, server_value) AS (
  SELECT pattern, substring(replace(lower(setting_value), 'german', '') || implied_value FROM pattern)
  FROM @SERVER_DEFAULTS@, unnest(ARRAY['iso|sql|postgres|german', 'ymd|dmy|mdy|noneuro|euro|us|german']) pattern,
    concat(CASE WHEN setting_value ~* 'german' THEN ', dmy, german' END) implied_value
  WHERE setting_name = 'DateStyle'),
stored_settings AS (
  -- A stored DateStyle takes the format or the field order that it omits from the server's default.
  SELECT setrole, setdatabase, concat_ws(', ', setting, (
      SELECT string_agg(server_value, ', ') FROM date_style_parts
      WHERE lower(setting_name) = 'datestyle' AND setting !~* pattern)) AS setting
  FROM own_settings
  UNION ALL
  SELECT setrole, (SELECT oid FROM this_database), setting_name || '=' || setting_value FROM @SERVER_DEFAULTS@
  WHERE affects_results AND setting_value IS NOT NULL AND @IS_IMPORTED_SETTING@
    AND lower(setting_name) NOT IN (SELECT lower(own.setting_name) FROM own_settings own WHERE own.setrole = 0))
SELECT statement FROM (
  SELECT 1, format('CREATE ROLE %I %sINHERIT %sCREATEROLE %sLOGIN CONNECTION LIMIT %s', rolname,
      CASE WHEN NOT rolinherit THEN 'NO' END, CASE WHEN NOT rolcreaterole THEN 'NO' END,
      CASE WHEN NOT rolcanlogin OR @WOULD_GAIN_CONNECT@ THEN 'NO' END,
      rolconnlimit) || coalesce(' VALID UNTIL ' || quote_literal(rolvaliduntil), '')
  FROM roles
  UNION ALL
  -- No policy applies to a superuser, so none may apply to its views and routines in the cluster.
  SELECT 2, format('ALTER ROLE %I BYPASSRLS', rolname)
  FROM pg_roles WHERE (rolsuper OR rolbypassrls) AND (oid IN (SELECT oid FROM roles) OR rolname = @OWNER@)
  UNION ALL
  -- A membership has one row for each grantor, and the options of all of them.
  SELECT 2, format('GRANT %s TO %s', roleid::regrole, member::regrole) || CASE
      WHEN bool_or(options ? 'set_option') THEN format(' WITH ADMIN %s, INHERIT %s, SET %s',
        bool_or(admin_option)::text, bool_or((options -> 'inherit_option')::boolean)::text,
        bool_or((options -> 'set_option')::boolean)::text)
      WHEN bool_or(admin_option) THEN ' WITH ADMIN OPTION' ELSE '' END
  FROM pg_auth_members membership, to_jsonb(membership) options
  WHERE pg_get_userbyid(roleid) !~ '^pg_' AND pg_get_userbyid(member) !~ '^pg_'
  GROUP BY roleid, member
  UNION ALL
  SELECT 2, format('COMMENT ON ROLE %I IS %L', rolname, description)
  FROM roles JOIN pg_shdescription ON objoid = roles.oid AND classoid = 'pg_authid'::regclass
  UNION ALL
  SELECT 2, format('REVOKE CONNECT ON DATABASE %I FROM PUBLIC', @DATABASE@)
  UNION ALL
  -- The cluster's owner replaces the source's as a grantor.
  SELECT 3, format('SELECT lazyrep_internal.store_database_privilege(%L, %L, %L, %L)',
    grantee::regrole, quote_ident(coalesce(rolname, @OWNER@)), privilege_type, bool_or(is_grantable))
  FROM role_privileges LEFT JOIN roles ON roles.oid = grantor AND grantor <> (SELECT datdba FROM this_database)
  WHERE privilege_type <> 'TEMPORARY' GROUP BY grantee, rolname, privilege_type
  UNION ALL
  -- The schema belongs to pg_database_owner, which stands for the cluster's owner from now on.
  SELECT 4, format('GRANT ALL ON SCHEMA public TO %I', rolname)
  FROM roles WHERE oid = (SELECT datdba FROM this_database)
  UNION ALL
  SELECT 5, format('SELECT lazyrep_internal.store_role_settings(%L::regrole, %L, %L)',
    setrole::regrole, setdatabase <> 0, array_agg(setting ORDER BY setting))
  FROM stored_settings GROUP BY setrole, setdatabase
  UNION ALL
  -- A superuser's views, rules and routines keep their access to the objects of the other roles.
  SELECT 6, format('DO %L', format($$
    DECLARE
      role_id regrole;
    BEGIN
      FOR role_id IN
        SELECT r.oid FROM pg_roles r JOIN pg_database ON datname = current_database()
        WHERE r.oid >= 16384 AND rolname <> ALL (%2$L)
          AND NOT pg_has_role(r.oid, %1$L::name, 'MEMBER') AND NOT pg_has_role(r.oid, datdba, 'MEMBER')
      LOOP
        EXECUTE format('GRANT %%s TO %%I', role_id, %1$L);
      END LOOP;
    END$$, rolname, ARRAY(SELECT rolname FROM roles WHERE rolsuper ORDER BY 1)))
  FROM roles WHERE rolsuper
) statements (rank, statement)
ORDER BY rank
