-- A source with every kind of table that logical decoding treats differently, and a procedure whose
-- calls change all of them.
CREATE ROLE shop LOGIN PASSWORD 'shop-password';
CREATE EXTENSION citext;
CREATE EXTENSION pg_stat_statements;
GRANT ALL ON pg_stat_statements TO shop;
GRANT SELECT (dealloc) ON pg_stat_statements_info TO shop;
GRANT EXECUTE ON FUNCTION pg_stat_statements_reset TO shop;
-- It must not replace the input function of bytea.
CREATE CAST (text AS bytea) WITHOUT FUNCTION AS ASSIGNMENT;
CREATE SCHEMA shop AUTHORIZATION shop;
SET ROLE shop;
SET search_path = shop, public;

CREATE TYPE tier AS ENUM ('basic', 'gold');
CREATE DOMAIN required_text AS text NOT NULL;
CREATE FUNCTION create_text(seed int) RETURNS text LANGUAGE sql
  RETURN (SELECT string_agg(md5(seed || ' ' || n), '') FROM generate_series(1, 150) n);

CREATE TABLE fans (id serial PRIMARY KEY, dropped int, name text, tier tier, visits int DEFAULT 0);
ALTER TABLE fans DROP dropped;
CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  fan_id int NOT NULL REFERENCES fans ON DELETE CASCADE ON UPDATE CASCADE, cents int,
  euros numeric(10, 2) GENERATED ALWAYS AS (cents / 100.0) STORED, created timestamptz DEFAULT now());
CREATE TABLE audit (order_id bigint, operation text);
CREATE FUNCTION audit_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO shop.audit VALUES (coalesce(NEW.id, OLD.id), TG_OP);
  RETURN NULL;
END $$;
CREATE TRIGGER audit_order AFTER INSERT OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION audit_order();

CREATE TABLE documents (name citext PRIMARY KEY, body required_text, revision int,
  body_length int GENERATED ALWAYS AS (length(body)) STORED);
ALTER TABLE documents ALTER body SET STORAGE EXTERNAL;
CREATE TABLE long_keys (key text PRIMARY KEY, revision int);
ALTER TABLE long_keys ALTER key SET STORAGE EXTERNAL;
CREATE TABLE keyless (number int, body text, profile json, ratio float8, tags int[],
  doubled int GENERATED ALWAYS AS (2 * number) STORED);
CREATE TABLE "Odd 'name" ("a\b" varchar(40) NOT NULL, code char(3) NOT NULL, duration interval, bytes bytea,
  page xml, price money, bits bit(3), UNIQUE (code, "a\b"));
ALTER TABLE "Odd 'name" REPLICA IDENTITY USING INDEX "Odd 'name_code_a\b_key";
CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE, seat int NOT NULL UNIQUE);
CREATE TABLE generated_key (number int, id int GENERATED ALWAYS AS (number + 1) STORED PRIMARY KEY);
CREATE TABLE anonymous (id int PRIMARY KEY, revision int);
ALTER TABLE anonymous REPLICA IDENTITY NOTHING;
CREATE TABLE no_columns ();

CREATE TABLE sales (id int, region int, amount int, PRIMARY KEY (id, region)) PARTITION BY LIST (region);
CREATE TABLE sales_0 PARTITION OF sales FOR VALUES IN (0);
CREATE TABLE sales_1 (amount int, region int NOT NULL, id int NOT NULL);
ALTER TABLE sales ATTACH PARTITION sales_1 FOR VALUES IN (1);
CREATE TABLE batches (id int PRIMARY KEY, revision int DEFAULT 0);
CREATE TABLE batch_items (batch_id int REFERENCES batches, revision int) PARTITION BY LIST (batch_id);
CREATE TABLE batch_items_rest PARTITION OF batch_items DEFAULT;
CREATE TABLE vehicles (id int PRIMARY KEY, speed int);
CREATE TABLE cars (doors int) INHERITS (vehicles);
CREATE SEQUENCE rounds;
CREATE SEQUENCE unused START 7;

INSERT INTO fans (name, tier) SELECT 'fän ' || n, 'basic' FROM generate_series(1, 1000) n;
INSERT INTO orders (fan_id, cents) SELECT n % 1000 + 1, n FROM generate_series(1, 5000) n;
INSERT INTO documents SELECT 'Page' || n, create_text(n), 0 FROM generate_series(0, 19) n;
INSERT INTO long_keys SELECT left(create_text(n), 2400), 0 FROM generate_series(1, 3) n;
INSERT INTO keyless SELECT n % 10, create_text(n % 2), '{"a":  1}', 0.1 FROM generate_series(1, 60) n;
ALTER TABLE keyless ADD added text DEFAULT 'missing value';
INSERT INTO deferred SELECT n, n FROM generate_series(1, 4) n;
INSERT INTO generated_key VALUES (0);
INSERT INTO anonymous VALUES (1, 0);
INSERT INTO sales SELECT n, n % 2, 0 FROM generate_series(0, 19) n;
INSERT INTO batches VALUES (0);
INSERT INTO batch_items VALUES (0, 0);
INSERT INTO vehicles VALUES (1, 0);
INSERT INTO cars VALUES (1, 0, 4);
CREATE MATERIALIZED VIEW fan_count AS SELECT count(*) > 0 AS has_fans FROM fans;

CREATE PROCEDURE change_rows() LANGUAGE plpgsql SET search_path = shop, public AS $$
DECLARE
  round int := nextval('rounds');
  new_fan int;
BEGIN
  INSERT INTO fans (name, tier) VALUES (E'"quoted"\\ \n\t\x01 😀', 'gold') RETURNING id INTO new_fan;
  INSERT INTO orders (fan_id, cents) VALUES (new_fan, round), (new_fan, NULL);
  UPDATE orders SET cents = cents + 1 WHERE id = round;
  UPDATE fans SET visits = visits + 1 WHERE id = 1;
  UPDATE fans SET id = -id WHERE id = new_fan - 2;
  DELETE FROM fans WHERE id = round % 999 AND round % 3 = 0;
  UPDATE documents SET revision = round WHERE name = ('page' || round % 20)::citext;
  UPDATE documents SET name = upper(name) WHERE name = ('page' || round % 23)::citext;
  UPDATE documents SET body = create_text(round) || round WHERE name = ('page' || round % 101)::citext;
  UPDATE long_keys SET revision = round;
  UPDATE keyless SET number = number + 1, ratio = ratio / 3 + 0.1, tags = ARRAY[round, NULL]
  WHERE ctid = (SELECT ctid FROM keyless ORDER BY number LIMIT 1);
  INSERT INTO keyless (number) VALUES (1000000), (1000000);
  DELETE FROM keyless WHERE ctid = (SELECT min(ctid) FROM keyless WHERE number = 1000000);
  INSERT INTO "Odd 'name" VALUES (E'two\nlines ' || round, 'a', '-1 month 2 days -3 s', '\x00ff', '<a>b</a>', 1.5, '101');
  UPDATE "Odd 'name" SET code = 'b' WHERE "a\b" = E'two\nlines ' || round - 1;
  UPDATE deferred SET id = 5 - id;
  UPDATE generated_key SET number = round;
  UPDATE anonymous SET revision = round;
  INSERT INTO no_columns DEFAULT VALUES;
  UPDATE sales SET region = 1 - region, amount = amount + 1 WHERE id = round % 20;
  UPDATE vehicles SET speed = round;
  UPDATE batches SET revision = round;
  UPDATE batch_items SET revision = round;
  IF round % 7 = 0 THEN
    TRUNCATE batches CASCADE;
  END IF;
  INSERT INTO batches VALUES (round);
  INSERT INTO batch_items VALUES (round, 0);
END $$;
