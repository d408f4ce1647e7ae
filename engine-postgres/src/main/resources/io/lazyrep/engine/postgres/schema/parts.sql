-- The parts of large transactions, as the log has them. A transaction is open while its part 0 is
-- here. The applier deletes only that one, and the others are deleted in the background.
CREATE TABLE IF NOT EXISTS lazyrep_internal.transaction_parts (
    large_id   bigint,
    part_index integer,
    part       bytea NOT NULL,
    PRIMARY KEY (part_index, large_id)
) WITH (vacuum_truncate = off);
ALTER TABLE lazyrep_internal.transaction_parts ALTER part SET STORAGE EXTERNAL;
