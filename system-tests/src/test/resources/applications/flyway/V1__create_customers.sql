CREATE TABLE customers (id serial PRIMARY KEY, name text NOT NULL);
INSERT INTO customers (name) VALUES ('first'), ('second');
-- Keeps this migration running while the other Flyway process asks for the lock.
SELECT pg_sleep(1);
