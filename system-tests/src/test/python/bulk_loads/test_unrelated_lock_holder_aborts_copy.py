"""Promise: READ COMMITTED gets no 40001 without a conflict or fault.
Trigger: a holder of LOCK staging runs TRUNCATE, DDL or RESET during a COPY into an unrelated table without triggers.
  A third table has a trigger with an exception handler.
Suspected cause: COPY is opaque and reaches all trigger routines, so mayHaveReleasedTableLock (11080d18) is true."""

import pytest

from support.known_issues import known_issue
from support.slow_copy import run_during_copy


@known_issue(".*'40001 could not serialize access", race="the COPY may end before the DDL")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_unrelated_lock_holder_aborts_copy(cluster):
    handler = "EXCEPTION WHEN no_data_found THEN RETURN NULL;"
    cluster.retry_transaction(f"""CREATE TABLE staging (id int PRIMARY KEY); CREATE TABLE loads (id int PRIMARY KEY, v text);
        CREATE TABLE audits (id int PRIMARY KEY);
        CREATE FUNCTION check_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NEW; {handler} END$$;
        CREATE TRIGGER check_row BEFORE INSERT ON audits FOR EACH ROW EXECUTE FUNCTION check_row()""")
    results = [run_during_copy(cluster, "loads", index * 100,
                               ["BEGIN", "LOCK staging", statement, f"INSERT INTO staging VALUES ({index})", "COMMIT"])
               for index, statement in enumerate(["TRUNCATE staging", "ALTER TABLE staging ADD note text", "RESET work_mem"])]
    assert set(results) == {"ok"}, str(results)
