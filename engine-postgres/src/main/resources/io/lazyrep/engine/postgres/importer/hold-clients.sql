-- The statements that keep clients away from a copy which still follows its source, and those that
-- undo them. The owner may read.
SELECT concat(
    (SELECT string_agg(format('ALTER ROLE %I NOLOGIN;', rolname), ' ') FROM unnest(role_names) rolname),
    format('ALTER ROLE %s IN DATABASE %I SET default_transaction_read_only = on', datdba::regrole, datname)) AS hold_sql,
  concat(
    (SELECT string_agg(format('ALTER ROLE %I LOGIN;', rolname), ' ') FROM unnest(role_names) rolname),
    format('SELECT lazyrep_internal.store_role_settings(%L::regrole, true, %L)', datdba::regrole,
      (SELECT setconfig FROM pg_db_role_setting WHERE setdatabase = d.oid AND setrole = datdba))) AS release_sql
FROM pg_database d,
  LATERAL (SELECT array_agg(rolname) FROM pg_roles WHERE oid >= 16384 AND oid <> datdba AND rolcanlogin) roles (role_names)
WHERE datname = current_database()
