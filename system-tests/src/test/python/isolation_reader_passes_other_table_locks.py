#!/usr/bin/python3
"""The forms that journal/bug-reader-passes-table-lock.md leaves open: a seat is both held and sold.

Promise: S11.
Trigger: a holder locks the holds, finds no sale, and holds the seat. A seller on another replica then finds no hold, and
  commits first. The holder also creates a table, creates a temporary one or truncates the holds, or the engine is embedded.
  Or the holder's mode is EXCLUSIVE, and the seller checks with an UPDATE of no row.
Expected: the seller waits, or one of them gets 40001.
Cause: these holders take no ReadLocks name, and the seller's writeset lacks the table's own name.
Control: the holder commits before the seller starts.
"""

import concurrent.futures

from harness import Cluster, execute, run_reproducer
from isolation_support import try_execute
from read_lock_support import HOLD_SQL, OVERSOLD_SQL, READ_SQL, SALE_SQL, SCHEMA, execute_all, try_execute_all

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


def reproduce(launcher, port, is_control):
    oversold_forms = []
    for engine, forms in FORMS_BY_ENGINE.items():
        with concurrent.futures.ThreadPoolExecutor() as executor, \
                Cluster(launcher, port, engine=engine, dispatchers=1) as cluster:
            cluster.retry_transaction(SCHEMA.replace("int", "int PRIMARY KEY"))
            for form, (lock_sql, check_sql) in forms.items():
                cluster.retry_transaction("DELETE FROM holds; DELETE FROM sales")
                holder, seller = cluster.connect(replica=1), cluster.connect(replica=2)
                execute_all(seller, *["BEGIN", check_sql, SALE_SQL, "ROLLBACK"] * 5)
                execute_all(holder, "BEGIN", lock_sql, HOLD_SQL, *["COMMIT"] * is_control)
                future = executor.submit(sell_seat, seller, check_sql)
                # A fence delays the seller until the holder has been idle for 2 s.
                concurrent.futures.wait([future], timeout=4)
                print(form, "errors of the holder and the seller:", try_execute_all(holder, "COMMIT"), future.result(30))
                if cluster.retry_transaction(OVERSOLD_SQL):
                    oversold_forms.append(form)
    return not oversold_forms, f"forms with a seat that is both held and sold: {oversold_forms}"


run_reproducer(reproduce)
