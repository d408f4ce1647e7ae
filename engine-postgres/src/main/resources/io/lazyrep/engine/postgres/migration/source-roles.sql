-- The statements that recreate the source's roles, with their settings and their privileges on the
-- database. No role keeps an attribute with which it could write without being replicated.
WITH this_database AS (SELECT * FROM pg_database WHERE datname = current_database()),
roles AS (SELECT * FROM pg_roles WHERE rolname !~ '^pg_' AND rolname NOT IN (@OWNER@, @AGENT@)),
stored_settings AS (
  SELECT setrole, setdatabase, setting
  FROM pg_db_role_setting, unnest(setconfig) setting, split_part(setting, '=', 1) setting_name
  WHERE setdatabase IN (0, (SELECT oid FROM this_database))
    AND (setrole = 0 OR pg_get_userbyid(setrole) !~ '^pg_') AND @IS_IMPORTED_SETTING@)
SELECT statement FROM (
  SELECT 1, format('CREATE ROLE %I %sINHERIT %sCREATEROLE %sLOGIN CONNECTION LIMIT %s', rolname,
      CASE WHEN NOT rolinherit THEN 'NO' END, CASE WHEN NOT rolcreaterole THEN 'NO' END,
      CASE WHEN NOT (rolcanlogin AND has_database_privilege(oid, current_database(), 'CONNECT'))
        THEN 'NO' END,
      rolconnlimit) || coalesce(' VALID UNTIL ' || quote_literal(rolvaliduntil), '')
  FROM roles
  UNION ALL
  SELECT 2, format('GRANT %s TO %s', roleid::regrole, member::regrole) || CASE
      WHEN options ? 'set_option' THEN format(' WITH ADMIN %s, INHERIT %s, SET %s',
        admin_option::text, options ->> 'inherit_option', options ->> 'set_option')
      WHEN admin_option THEN ' WITH ADMIN OPTION' ELSE '' END
  FROM pg_auth_members membership, to_jsonb(membership) options
  WHERE pg_get_userbyid(roleid) !~ '^pg_' AND pg_get_userbyid(member) !~ '^pg_'
  UNION ALL
  SELECT 3, format('GRANT CREATE ON DATABASE %I TO %I', @DATABASE@, rolname)
  FROM roles WHERE has_database_privilege(oid, current_database(), 'CREATE')
  UNION ALL
  -- The schema belongs to pg_database_owner, which stands for the cluster's owner from now on.
  SELECT 4, format('GRANT ALL ON SCHEMA public TO %I', rolname)
  FROM roles WHERE oid = (SELECT datdba FROM this_database)
  UNION ALL
  SELECT 5, format('SELECT lazyrep_internal.store_role_settings(%L::regrole, %L, %L)',
    setrole::regrole, setdatabase <> 0, array_agg(setting))
  FROM stored_settings GROUP BY setrole, setdatabase
) statements (rank, statement)
ORDER BY rank
