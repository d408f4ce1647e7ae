"""A seller reads the table of holds and inserts a sale, while a holder locks the holds."""

from support.sql import execute

SCHEMA = "CREATE TABLE holds (seat int); CREATE TABLE sales (seat int)"
BEGIN_READ_COMMITTED = "BEGIN ISOLATION LEVEL READ COMMITTED"
READ_SQL = "SELECT seat FROM holds WHERE seat = 1"
SALE_SQL = "INSERT INTO sales VALUES (1)"
HOLD_SQL = "INSERT INTO holds SELECT 1 WHERE NOT EXISTS (SELECT seat FROM sales WHERE seat = 1)"
OVERSOLD_SQL = "SELECT holds.seat FROM holds JOIN sales ON holds.seat = sales.seat"


def cache_analyses(seller):
    """Certification covers the reads of a transaction with a statement that has no cached analysis yet."""
    for sql in ["BEGIN", READ_SQL, SALE_SQL, "ROLLBACK"] * 5:
        execute(seller, sql)
