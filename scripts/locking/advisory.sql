\set show random(1, 4)
\set buyer random(1, 1000000)
BEGIN;
SELECT pg_advisory_xact_lock(:show);
SELECT count(*) FROM locking_purchases WHERE show_id = :show AND buyer = :buyer;
INSERT INTO locking_purchases (show_id, buyer) VALUES (:show, :buyer);
COMMIT;
