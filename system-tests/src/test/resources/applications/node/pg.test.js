// node-postgres against the server that libpq's environment variables name.
import assert from "node:assert/strict";
import { once } from "node:events";
import test from "node:test";
import pg from "pg";
import Cursor from "pg-cursor";

/** Defines a test that gets a pool, one of its clients and an empty table `items`. */
function defineTest(name, body) {
  test(name, async () => {
    const pool = new pg.Pool({ max: 5 });
    const client = await pool.connect();
    try {
      await client.query(`DROP TABLE IF EXISTS items;
        CREATE TABLE items (id serial PRIMARY KEY, quantity int UNIQUE, details jsonb, data bytea)`);
      await body(pool, client);
    } finally {
      client.release();
      await pool.end();
    }
  });
}

defineTest("parameters round-trip through a pool", async (pool, client) => {
  const item = { quantity: 3, details: { tags: ["é", null] }, data: Buffer.from([0, 255]) };
  const inserted = await client.query(
    "INSERT INTO items (quantity, details, data) VALUES ($1, $2, $3) RETURNING id",
    Object.values(item),
  );
  const { id } = inserted.rows[0];
  const { rows } = await pool.query("SELECT * FROM items WHERE id = ANY($1)", [[id]]);
  assert.deepEqual(rows, [{ id, ...item }]);
});

defineTest("named statements run concurrently", async (pool) => {
  const text = "INSERT INTO items (quantity) VALUES ($1)";
  await Promise.all(
    Array.from({ length: 100 }, (_, index) => pool.query({ name: "add", text, values: [index] })),
  );
  const { rows } = await pool.query("SELECT count(DISTINCT id)::int, sum(quantity)::int FROM items");
  assert.deepEqual(rows, [{ count: 100, sum: 4950 }]);
});

defineTest("an error has its fields and aborts the transaction", async (pool, client) => {
  await client.query("BEGIN");
  await assert.rejects(client.query("INSERT INTO items (quantity) VALUES ($1), ($1)", [1]), {
    code: "23505",
    table: "items",
    constraint: "items_quantity_key",
  });
  await assert.rejects(client.query("SELECT 1"), { code: "25P02" });
  assert.equal((await client.query("COMMIT")).command, "ROLLBACK");
  assert.equal((await pool.query("TABLE items")).rowCount, 0);
});

defineTest("a cursor reads a portal in pages", async (pool, client) => {
  await pool.query("INSERT INTO items (quantity) SELECT generate_series(1, 25)");
  const cursor = client.query(new Cursor("SELECT quantity FROM items ORDER BY 1"));
  const pages = [await cursor.read(10), await cursor.read(10), await cursor.read(10)];
  await cursor.close();
  assert.deepEqual(pages.map((page) => page.at(-1).quantity), [10, 20, 25]);
});

defineTest("a listener receives a notification", async (pool, client) => {
  await client.query("LISTEN changes");
  const received = once(client, "notification");
  await pool.query("SELECT pg_notify('changes', $1)", ["sold"]);
  assert.equal((await received)[0].payload, "sold");
});
