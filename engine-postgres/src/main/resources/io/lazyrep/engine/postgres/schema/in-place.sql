-- The commit in place of a client transaction whose writeset is certified. See InPlaceCommitter.java.
-- These are hot paths. They have no SET clause for search_path, so every name is qualified.

-- Runs while the writeset is being certified. It takes the advisory lock on which the next version
-- waits, and returns its key: the transaction's id. No timeout of the client applies from now on,
-- and the capture triggers refuse a write, which the writeset would lack.
CREATE OR REPLACE FUNCTION lazyrep_internal.prepare_commit(secret bytea, has_events boolean)
RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
    own_id pg_catalog.int8 := pg_catalog.lazyrep_txid_current();
BEGIN
    IF (pg_catalog.sha256(secret) OPERATOR(pg_catalog.=) '@SECRET_HASH@') IS NOT TRUE THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can commit a transaction';
    END IF;
    IF has_events THEN
        PERFORM lazyrep_internal.delete_own_events();
    END IF;
    PERFORM pg_catalog.lazyrep_pg_advisory_xact_lock(own_id),
        pg_catalog.lazyrep_set_config('lazyrep_internal.is_agent', 'off', true),
        pg_catalog.lazyrep_set_config('synchronous_commit', 'off', true),
        pg_catalog.lazyrep_set_config('lock_timeout', '0', true),
        pg_catalog.lazyrep_set_config('statement_timeout', '0', true),
        pg_catalog.lazyrep_set_config('idle_in_transaction_session_timeout', '0', true);
    RETURN own_id;
END $$;

CREATE OR REPLACE FUNCTION lazyrep_internal.delete_own_events() RETURNS void
LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    DELETE FROM lazyrep_internal.events
    WHERE transaction_id OPERATOR(pg_catalog.=) pg_catalog.lazyrep_pg_current_xact_id();
END $$;

-- Waits for the end of a transaction that has run prepare_commit, and tells whether it committed.
-- PostgreSQL releases locks after the commit record is in the WAL and new snapshots see it.
CREATE OR REPLACE FUNCTION lazyrep_internal.await_commit(transaction_id bigint) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_catalog.lazyrep_pg_advisory_xact_lock_shared(transaction_id);
    RETURN pg_catalog.lazyrep_txid_status(transaction_id) OPERATOR(pg_catalog.=) 'committed';
END $$;

-- Directly precedes COMMIT. predecessor_id is the transaction of the previous version, or 0 if that
-- version is already applied.
CREATE OR REPLACE FUNCTION lazyrep_internal.order_commit(
    secret bytea, version bigint, hash bigint, predecessor_id bigint)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    IF (pg_catalog.sha256(secret) OPERATOR(pg_catalog.=) '@SECRET_HASH@') IS NOT TRUE THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the agent can commit a transaction';
    END IF;
    INSERT INTO lazyrep_internal.applied_positions VALUES (version, hash);
    IF predecessor_id OPERATOR(pg_catalog.<>) 0 THEN
        IF lazyrep_internal.await_commit(predecessor_id) IS NOT TRUE THEN
            RAISE transaction_rollback USING MESSAGE = 'the previous version has not committed';
        END IF;
    END IF;
END $$;

-- A client with one of the server's own advisory locks could delay those commits.
DO $$
DECLARE
    signature text;
BEGIN
    FOR signature IN
        SELECT oid::regprocedure FROM pg_proc WHERE oid < 10000 AND proname ~ '^lazyrep_pg_(try_)?advisory_'
    LOOP
        EXECUTE format('REVOKE ALL ON FUNCTION %s FROM PUBLIC', signature);
    END LOOP;
END $$;

-- pg_dump reports the privileges in pg_catalog that differ from the initial ones.
INSERT INTO pg_catalog.pg_init_privs
SELECT oid, 'pg_proc'::regclass, 0, 'i', proacl FROM pg_proc
WHERE oid < 10000 AND proname ~ '^lazyrep_pg_(try_)?advisory_'
    AND oid NOT IN (SELECT objoid FROM pg_init_privs WHERE classoid = 'pg_proc'::regclass);

-- The locks of this transaction outside the system catalogs.
CREATE OR REPLACE FUNCTION lazyrep_internal.list_own_locks()
RETURNS TABLE (relation_id bigint, lock_mode text)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT relation::bigint, mode FROM pg_lock_status()
    WHERE pid = lazyrep_pg_backend_pid() AND locktype = 'relation' AND relation >= 16384;
END $$;

-- The last version that the snapshot of this transaction contains.
CREATE OR REPLACE FUNCTION lazyrep_internal.read_snapshot_version() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
    RETURN coalesce((SELECT max(version) FROM lazyrep_internal.applied_positions), 0);
END $$;
