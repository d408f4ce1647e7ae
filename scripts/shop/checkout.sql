\set customer random(1, 50000)
\set first random(1, 25000)
\set second random(25001, 50000)
BEGIN;
SELECT * FROM shop_customers WHERE id = :customer LIMIT 21;
INSERT INTO shop_orders (customer_id, status, total, created_at) VALUES (:customer, 'new', 0, now()) RETURNING id AS order_id \gset
SAVEPOINT line_1;
SELECT * FROM shop_products WHERE id = :first LIMIT 21 FOR UPDATE;
UPDATE shop_products SET stock = stock - 1 WHERE id = :first;
INSERT INTO shop_order_lines (order_id, product_id, quantity) VALUES (:order_id, :first, 1) RETURNING id;
RELEASE SAVEPOINT line_1;
SAVEPOINT line_2;
SELECT * FROM shop_products WHERE id = :second LIMIT 21 FOR UPDATE;
UPDATE shop_products SET stock = stock - 1 WHERE id = :second;
INSERT INTO shop_order_lines (order_id, product_id, quantity) VALUES (:order_id, :second, 1) RETURNING id;
RELEASE SAVEPOINT line_2;
SELECT sum(quantity * price) FROM shop_order_lines l JOIN shop_products p ON p.id = l.product_id WHERE order_id = :order_id;
UPDATE shop_orders SET status = 'placed', total = 19.98 WHERE id = :order_id;
UPDATE shop_customers SET order_count = order_count + 1, updated_at = now() WHERE id = :customer;
INSERT INTO shop_events (customer_id, payload) VALUES (:customer, '{"kind": "order"}') RETURNING id;
SELECT * FROM shop_orders WHERE id = :order_id LIMIT 21;
COMMIT;
