\set customer random(1, 50000)
\set product random(1, 49980)
BEGIN;
SELECT * FROM shop_customers WHERE id = :customer LIMIT 21;
SELECT * FROM shop_products WHERE id > :product ORDER BY id LIMIT 20;
SELECT count(*) FROM shop_orders WHERE customer_id = :customer;
COMMIT;
