"""psycopg 3 against the server that libpq's environment variables name."""

import datetime
import decimal
import threading
import unittest
import uuid

import psycopg
from psycopg import errors


class PsycopgTest(unittest.TestCase):
    def setUp(self):
        self.connection = self.open_connection()
        self.reader = self.open_connection()
        self.connection.execute("DROP TABLE IF EXISTS items")
        self.connection.execute("CREATE TABLE items (id int PRIMARY KEY, label text)")

    def open_connection(self):
        connection = psycopg.connect(autocommit=True, target_session_attrs="read-write")
        self.addCleanup(connection.close)
        return connection

    def fetch_items(self):
        return self.reader.execute("SELECT id, label FROM items ORDER BY id").fetchall()

    def test_pipeline_returns_results_in_order(self):
        with self.connection.pipeline():
            cursors = [
                self.connection.execute("INSERT INTO items VALUES (%s) RETURNING id", [index])
                for index in range(300)]
            total = self.connection.execute("SELECT count(*) FROM items")
        self.assertEqual([cursor.fetchone()[0] for cursor in cursors], list(range(300)))
        self.assertEqual(total.fetchone(), (300,))
        self.assertEqual(len(self.fetch_items()), 300)

    def test_pipeline_error_rolls_back_to_the_last_sync(self):
        with self.connection.pipeline() as pipeline:
            self.connection.execute("INSERT INTO items VALUES (1, 'kept')")
            pipeline.sync()
            with self.assertRaises(errors.UniqueViolation):
                self.connection.execute("INSERT INTO items VALUES (2, 'rolled back')")
                self.connection.execute("INSERT INTO items VALUES (1, 'duplicate')")
                pipeline.sync()
        self.assertEqual(self.fetch_items(), [(1, "kept")])

    def test_pipeline_flush_returns_rows_before_the_sync(self):
        with self.connection.pipeline(), self.connection.transaction():
            cursor = self.connection.execute("INSERT INTO items VALUES (7) RETURNING id")
            self.connection.execute("INSERT INTO items VALUES (%s + 1)", cursor.fetchone())
        self.assertEqual(self.fetch_items(), [(7, None), (8, None)])

    def test_executemany(self):
        rows = [(index, f"label {index}") for index in range(5000)]
        self.connection.cursor().executemany("INSERT INTO items VALUES (%s, %s)", rows)
        self.assertEqual(self.fetch_items(), rows)

    def test_copy_in_and_out(self):
        rows = [(index, f"tab\t{index} é" if index % 7 else None) for index in range(20000)]
        for copy_format in ("text", "binary"):
            with self.subTest(copy_format):
                self.connection.execute("TRUNCATE items")
                with self.connection.cursor().copy(
                        f"COPY items FROM STDIN (FORMAT {copy_format})") as copy:
                    copy.set_types(["int4", "text"])
                    for row in rows:
                        copy.write_row(row)
                with self.reader.cursor().copy(
                        f"COPY items TO STDOUT (FORMAT {copy_format})") as copy:
                    copy.set_types(["int4", "text"])
                    self.assertEqual(sorted(copy.rows()), rows)

    def test_copy_that_the_client_fails_changes_nothing(self):
        with self.assertRaises((ValueError, errors.QueryCanceled)):
            with self.connection.cursor().copy("COPY items FROM STDIN") as copy:
                copy.write_row((1, "discarded"))
                raise ValueError("the input is invalid")
        self.assertEqual(self.connection.execute("SELECT count(*) FROM items").fetchone(), (0,))

    def test_prepared_statements_survive_ddl_and_eviction(self):
        self.connection.prepared_max = 3
        for index in range(20):
            self.connection.execute("INSERT INTO items (id) VALUES (%s)", [index], prepare=True)
            cursor = self.connection.execute(
                f"SELECT id + {index % 5} FROM items WHERE id = %s", [index], prepare=True)
            self.assertEqual(cursor.fetchone(), (index + index % 5,))
            if index == 10:
                self.reader.execute("ALTER TABLE items ADD COLUMN price numeric DEFAULT 1")

    def test_binary_parameters_and_results(self):
        values = (decimal.Decimal("1.50"), uuid.uuid4(), b"\x00\xff", [1, None, 3], -0.5,
                  datetime.datetime(2030, 1, 2, 3, 4, 5, 6, datetime.timezone.utc))
        self.connection.execute("""CREATE TABLE samples
            (a numeric, b uuid, c bytea, d smallint[], e float8, f timestamptz)""")
        self.connection.execute("INSERT INTO samples VALUES (%b, %b, %b, %b, %b, %b)", values)
        self.assertEqual(self.reader.execute("TABLE samples", binary=True).fetchone(), values)

    def test_nested_transactions_and_server_side_cursor(self):
        with self.connection.transaction():
            self.connection.execute("INSERT INTO items SELECT generate_series(1, 250)")
            with self.assertRaises(errors.DivisionByZero), self.connection.transaction():
                self.connection.execute("DELETE FROM items")
                self.connection.execute("SELECT 1 / 0")
            with self.connection.cursor("item_cursor") as cursor:
                cursor.execute("SELECT id FROM items WHERE id > %s ORDER BY id", [10])
                self.assertEqual([row[0] for row in cursor], list(range(11, 251)))
        self.assertEqual(len(self.fetch_items()), 250)

    def test_notifications_arrive_in_commit_order(self):
        self.reader.execute("LISTEN changes")
        self.connection.execute("NOTIFY changes, 'first'")
        with self.connection.transaction(force_rollback=True):
            self.connection.execute("NOTIFY changes, 'rolled back'")
        self.connection.execute("SELECT pg_notify('changes', %s)", ["second"])
        notifications = self.reader.notifies()
        self.assertEqual([next(notifications).payload for _ in range(2)], ["first", "second"])
        notifications.close()

    def test_cancel(self):
        is_finished = threading.Event()

        def cancel_until_finished():
            while not is_finished.wait(0.2):
                self.connection.cancel()

        thread = threading.Thread(target=cancel_until_finished)
        thread.start()
        try:
            with self.assertRaises(errors.QueryCanceled):
                self.connection.execute("INSERT INTO items SELECT 1 FROM pg_sleep(60)")
        finally:
            is_finished.set()
            thread.join()
        self.assertEqual(self.fetch_items(), [])


if __name__ == "__main__":
    unittest.main()
