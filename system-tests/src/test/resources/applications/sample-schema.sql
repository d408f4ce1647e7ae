-- One object of each common kind, with rows.
CREATE TYPE order_state AS ENUM ('open', 'paid', 'refunded');
CREATE TYPE address AS (street text, postal_code text);
CREATE DOMAIN email_address AS text CHECK (VALUE LIKE '%@%');
CREATE EXTENSION citext;
CREATE EXTENSION btree_gist;
CREATE SCHEMA archive;
CREATE SEQUENCE invoice_numbers START 1000 INCREMENT 10;

CREATE TABLE venues (
  id serial PRIMARY KEY,
  name citext NOT NULL UNIQUE,
  location address,
  tags text[] DEFAULT '{}'
);
COMMENT ON TABLE venues IS 'Where events take place';

CREATE TABLE bookings (
  venue_id int NOT NULL REFERENCES venues ON DELETE CASCADE,
  period tstzrange NOT NULL,
  EXCLUDE USING gist (venue_id WITH =, period WITH &&)
);

CREATE TABLE orders (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  venue_id int REFERENCES venues DEFERRABLE INITIALLY DEFERRED,
  email email_address NOT NULL,
  state order_state NOT NULL DEFAULT 'open',
  price numeric(10, 2) CHECK (price >= 0),
  tax numeric GENERATED ALWAYS AS (price * 0.2) STORED,
  details jsonb,
  barcode bytea,
  revision int NOT NULL DEFAULT 0
);
CREATE UNIQUE INDEX orders_open_email ON orders (lower(email)) WHERE state = 'open';
CREATE INDEX orders_details ON orders USING gin (details);
ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
CREATE POLICY paid_orders ON orders FOR SELECT USING (state = 'paid');
GRANT SELECT ON orders TO PUBLIC;

CREATE FUNCTION increment_revision() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  NEW.revision := OLD.revision + 1;
  RETURN NEW;
END $$;
CREATE TRIGGER increment_revision BEFORE UPDATE ON orders
  FOR EACH ROW EXECUTE FUNCTION increment_revision();

CREATE TABLE archive.scans (day date, gate int, note text, PRIMARY KEY (day, gate))
  PARTITION BY RANGE (day);
CREATE TABLE archive.scans_2030 PARTITION OF archive.scans
  FOR VALUES FROM ('2030-01-01') TO ('2031-01-01');
CREATE TABLE archive.scans_other PARTITION OF archive.scans DEFAULT;

INSERT INTO venues (name, location, tags) VALUES
  ('Hall', ('1 Main Street', '10001'), '{indoor,"with space"}'),
  ('Théâtre', NULL, '{}');
INSERT INTO bookings SELECT min(id), '[2030-01-01 18:00Z,2030-01-01 22:00Z)' FROM venues;
INSERT INTO orders (venue_id, email, price, details, barcode)
  SELECT (SELECT min(id) FROM venues), 'fan' || number || '@example.com', number * 1.25,
    jsonb_build_object('seat', number, 'note', E'tab\tand\nnewline'), sha256(int4send(number))
  FROM generate_series(1, 500) number;
UPDATE orders SET state = 'paid' WHERE price > 100;
INSERT INTO archive.scans
  SELECT date '2030-12-01' + number, number, NULL FROM generate_series(1, 60) number;

CREATE VIEW paid_orders AS SELECT id, email FROM orders WHERE state = 'paid';
CREATE MATERIALIZED VIEW revenue AS SELECT state, sum(price) AS total FROM orders GROUP BY state;
