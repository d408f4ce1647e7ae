\set section random_zipfian(1, 20, 1.1)
\set buyer random(1, 1000000)
BEGIN;
SELECT coalesce(min(number), 0) AS number FROM (SELECT number FROM locking_seats WHERE section = :section AND status = 'free' ORDER BY number LIMIT 1 FOR UPDATE SKIP LOCKED) seat \gset
UPDATE locking_seats SET status = 'sold', buyer = :buyer WHERE section = :section AND number = :number;
COMMIT;
