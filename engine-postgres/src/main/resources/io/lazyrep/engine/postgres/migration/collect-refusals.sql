-- Runs the checks that refuse a client's DDL on the whole schema, and collects their messages in a
-- table. The caller rolls the transaction back.
BEGIN;
SET LOCAL session_replication_role = replica;
CREATE TEMPORARY TABLE refusals (message text);

CREATE OR REPLACE FUNCTION lazyrep_internal.refuse(cause text, alternative text) RETURNS void
LANGUAGE sql AS $$ INSERT INTO pg_temp.refusals VALUES (cause || '. ' || alternative) $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.is_own_row(row_xmin xid) RETURNS boolean
LANGUAGE sql STABLE AS 'SELECT true';

SELECT lazyrep_internal.check_definitions('', ARRAY(SELECT oid FROM lazyrep_internal.user_relations));
SELECT lazyrep_internal.check_final_definitions(ARRAY(SELECT oid FROM lazyrep_internal.user_relations));
SELECT lazyrep_internal.check_side_effects('');
SELECT lazyrep_internal.check_stored_defaults();

-- Only a superuser can create the following objects, so no check of a client's DDL covers them.
SELECT lazyrep_internal.refuse(format('event trigger %I cannot be replicated', evtname), 'Drop it.')
FROM pg_event_trigger WHERE evtname !~ '^lazyrep_';

SELECT lazyrep_internal.refuse(
  format('function %s is written in the untrusted language %s', p.oid::regprocedure, lanname),
  'Rewrite it in SQL or PL/pgSQL.')
FROM pg_proc p
JOIN pg_language l ON l.oid = prolang
JOIN lazyrep_internal.user_schemas n ON n.oid = pronamespace
WHERE NOT lanpltrusted AND prokind <> 'a' AND NOT EXISTS (
  SELECT FROM pg_depend WHERE classid = p.tableoid AND objid = p.oid AND deptype IN ('e', 'i'));

-- Such a cast would also apply to the agent's SQL, and no client could drop it.
SELECT lazyrep_internal.refuse(
  format('the cast from %s to %s changes built-in types', castsource::regtype, casttarget::regtype),
  'Drop it, and convert the values in the statements that rely on it.')
FROM pg_cast WHERE oid >= 16384 AND castsource < 16384 AND casttarget < 16384
  AND (castcontext = 'i' OR castmethod = 'f');
