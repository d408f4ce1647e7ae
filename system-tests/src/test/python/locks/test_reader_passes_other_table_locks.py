"""The forms that journal/bug-reader-passes-table-lock.md leaves open: a seat is both held and sold.

Trigger: a holder locks the holds, finds no sale, and holds the seat. A seller on another replica then finds no hold,
  and commits first. The holder also creates a table, creates a temporary one or truncates the holds, or the engine is
  embedded. Or the holder's mode is EXCLUSIVE, and the seller checks with an UPDATE of no row.
Expected: the seller waits, or one of them gets 40001.
Cause: these holders take no ReadLocks name, and the seller's writeset lacks the table's own name.
"""

import concurrent.futures

from support.cluster import Cluster
from support.known_issues import known_issue
from support.read_locks import HOLD_SQL, OVERSOLD_SQL, READ_SQL, SALE_SQL, SCHEMA
from support.sql import execute, execute_all, try_execute, try_execute_all

# For each form, the holder's first statements and the seller's check.
FORMS_BY_ENGINE = {
    "postgres": {
        "write of no row": ("LOCK holds IN EXCLUSIVE MODE", "UPDATE holds SET seat = 1 WHERE seat = 1"),
        "TRUNCATE": ("LOCK holds; TRUNCATE holds", READ_SQL),
        "DDL": ("LOCK holds; CREATE TABLE other (id int)", READ_SQL),
        "temporary table": ("LOCK holds; CREATE TEMP TABLE scratch (id int) ON COMMIT DROP", READ_SQL)},
    "embedded": {"embedded": ("LOCK TABLE holds", READ_SQL)}}


def sell_seat(seller, check_sql):
    execute(seller, "BEGIN")
    is_free = try_execute(seller, check_sql) in [([], None), (0, None)]
    return try_execute_all(seller, *([SALE_SQL, "COMMIT"] if is_free else ["ROLLBACK"]))


@known_issue("forms with a seat that is both held and sold", race="the order of the sessions is not forced")
def test_reader_passes_other_table_locks():
    oversold_forms = []
    for engine, forms in FORMS_BY_ENGINE.items():
        with concurrent.futures.ThreadPoolExecutor() as executor, \
                Cluster(engine=engine, dispatchers=1) as cluster:
            cluster.retry_transaction(SCHEMA.replace("int", "int PRIMARY KEY"))
            for form, (lock_sql, check_sql) in forms.items():
                cluster.retry_transaction("DELETE FROM holds; DELETE FROM sales")
                holder, seller = cluster.connect(replica=1), cluster.connect(replica=2)
                execute_all(seller, *["BEGIN", check_sql, SALE_SQL, "ROLLBACK"] * 5)
                execute_all(holder, "BEGIN", lock_sql, HOLD_SQL)
                future = executor.submit(sell_seat, seller, check_sql)
                # A fence delays the seller until the holder has been idle for 2 s.
                concurrent.futures.wait([future], timeout=4)
                print(form, "errors of the holder and the seller:", try_execute_all(holder, "COMMIT"), future.result(30))
                if cluster.retry_transaction(OVERSOLD_SQL):
                    oversold_forms.append(form)
    assert not oversold_forms, f"forms with a seat that is both held and sold: {oversold_forms}"
