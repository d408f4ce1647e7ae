\set customer random(1, 50000)
BEGIN;
SELECT * FROM shop_customers WHERE id = :customer LIMIT 21;
UPDATE shop_customers SET email = :customer || '@example.com', name = 'Renamed', updated_at = now() WHERE id = :customer;
INSERT INTO shop_events (customer_id, payload) VALUES (:customer, '{"kind": "profile"}') RETURNING id;
COMMIT;
