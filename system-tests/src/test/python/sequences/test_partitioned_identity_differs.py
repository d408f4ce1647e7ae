"""In a partitioned table with an identity column, a moved row gets another id, and valid inserts get 23514.

Triggers: a routine's loop repeats a WITH statement that moves and inserts rows, and catches a failure of it. The
  replica's storage and the counter belong to different partitions, and only other columns are in key expressions, or a
  key's function needs the client's search_path.
"""

import psycopg2.errors
import pytest

SCHEMA = """
CREATE TABLE orders (id {id_type}, state text, fan text NOT NULL, PRIMARY KEY (id, state)) PARTITION BY LIST (state);
CREATE TABLE held_orders PARTITION OF orders FOR VALUES IN ('held');
CREATE TABLE paid_orders PARTITION OF orders FOR VALUES IN ('paid');
CREATE FUNCTION add_orders(fans text[]) RETURNS TABLE (moved_count bigint, order_id int) LANGUAGE plpgsql AS $$
DECLARE
  new_fan text;
BEGIN
  FOREACH new_fan IN ARRAY fans LOOP
    BEGIN
      WITH moved AS (UPDATE orders SET state = 'paid' WHERE state = 'held' RETURNING id),
        added AS (INSERT INTO orders (state, fan) VALUES ('held', new_fan) RETURNING id)
      SELECT (SELECT count(*) FROM moved), (TABLE added) INTO moved_count, order_id;
      RETURN NEXT;
    EXCEPTION WHEN not_null_violation THEN
      NULL;
    END;
  END LOOP;
END $$;

CREATE TABLE sales (id {id_type}, region text) PARTITION BY LIST (lower(region));
CREATE TABLE north_sales PARTITION OF sales FOR VALUES IN ('north') PARTITION BY RANGE (id);
CREATE TABLE old_sales PARTITION OF north_sales FOR VALUES FROM (1) TO (2);
CREATE TABLE new_sales PARTITION OF north_sales FOR VALUES FROM (2) TO (MAXVALUE);

CREATE SCHEMA shop;
CREATE FUNCTION shop.get_parity(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 % 2;
CREATE FUNCTION get_bucket(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN get_parity($1); END';
CREATE TABLE tickets (id {id_type}, seat int) PARTITION BY LIST (get_bucket(id));
CREATE TABLE even_tickets PARTITION OF tickets FOR VALUES IN (0);
CREATE TABLE odd_tickets PARTITION OF tickets FOR VALUES IN (1)
"""
# Advances the shared counters, but not the sequences' storage on other replicas.
UNCOMMITTED_DRAWS = """
BEGIN;
INSERT INTO orders (state, fan) VALUES ('held', 'other');
INSERT INTO sales (region) VALUES ('North');
ROLLBACK
"""
INSERTS_BY_TABLE = {
    "sales": "INSERT INTO sales (region) VALUES ('North')",
    # nextval advances the shared counter between the two rows, as a concurrent session can.
    "tickets": "SET search_path = public, shop;"
               " INSERT INTO tickets (seat) VALUES (1), (2) RETURNING nextval('tickets_id_seq')",
}


@pytest.mark.cluster(dispatchers=1)
def test_partitioned_identity_differs(cluster):
    cluster.retry_transaction(SCHEMA.format(id_type="int GENERATED ALWAYS AS IDENTITY"))
    cluster.retry_transaction(UNCOMMITTED_DRAWS, replica=2)
    failures = []
    returned_id = cluster.retry_transaction("SELECT order_id FROM add_orders('{ann,NULL,bob}')", replica=1)[0][0]
    [(stored_id,)] = cluster.retry_transaction("SELECT id FROM orders WHERE fan = 'ann'")
    if stored_id != returned_id:
        failures.append(f"order {returned_id} became order {stored_id}")
    for table, sql in INSERTS_BY_TABLE.items():
        try:
            cluster.retry_transaction(sql, replica=1)
        except psycopg2.errors.CheckViolation:
            failures.append(f"the INSERT into {table} got 23514")
    assert not failures, "; ".join(failures) or "the moved row kept its id, and the inserts succeeded"
