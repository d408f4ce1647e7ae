-- The position rows of parallel apply, and the check that a snapshot contains only whole epochs.

-- Each worker (column "lane") of a parallel batch commits one row with its changes.
-- Worker 0 has the weight 1 - lane_count and
-- the others have 1, so the weights of a parallel batch sum to 0 only for all of its rows or none.
CREATE TABLE IF NOT EXISTS lazyrep_internal.applied_lanes (
    version      bigint NOT NULL,
    hash         bigint NOT NULL,
    base_version bigint NOT NULL,
    base_hash    bigint NOT NULL,
    plan_hash    bigint NOT NULL,
    lane         integer NOT NULL,
    lane_count   integer NOT NULL,
    weight       integer NOT NULL
) WITH (vacuum_truncate = off);
CREATE INDEX IF NOT EXISTS applied_lanes_index ON lazyrep_internal.applied_lanes (version);

-- Raises LZ001 if the transaction's snapshot was taken between the commits of a parallel batch. The
-- snapshot is known to contain applied_version. Every name is qualified, which costs less than a
-- SET clause for search_path. A custom plan looks cheaper, so each call would otherwise plan again.
CREATE OR REPLACE FUNCTION lazyrep_internal.check_snapshot(applied_version bigint) RETURNS void
LANGUAGE plpgsql STABLE SECURITY DEFINER SET enable_seqscan = off SET enable_indexscan = on
    SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    IF (SELECT pg_catalog.sum(weight) FROM lazyrep_internal.applied_lanes
        WHERE version OPERATOR(pg_catalog.>) applied_version) OPERATOR(pg_catalog.<>) 0
    THEN
        RAISE SQLSTATE 'LZ001' USING MESSAGE = 'the snapshot contains a part of a parallel batch';
    END IF;
END $$;
