ALTER TABLE customers ADD COLUMN credit int NOT NULL DEFAULT 0;
UPDATE customers SET credit = credit + 10;
CREATE UNIQUE INDEX customers_name ON customers (name);
