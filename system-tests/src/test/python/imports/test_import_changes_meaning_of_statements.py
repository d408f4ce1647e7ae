"""After an import, unchanged statements store swapped values, or miss a setting.

Triggers: a parent has got a column after its inheritance child was created; or a user who is no superuser imports a source
whose postgresql.conf has a custom setting.

Effects: a positional INSERT stores the price as the seat, after one "differs" line and exit code 0. The setting is NULL in
the cluster, and no line of the import mentions it or says that settings can be missing.

Causes: pg_dump creates the child with INHERITS, and SourceCheck only lists the new order. server-defaults.sql finds custom
settings only in pg_file_settings, and SourceDatabase.listDifferences has no line for a user who cannot read that view.
"""

from support.cluster import Cluster
from support.imports import Source, run_import
from support.known_issues import known_issue

CREATE_PARENT = "CREATE TABLE items (id int)"
CREATE_CHILD = "CREATE TABLE tickets (seat int) INHERITS (items)"
ADD_COLUMN = "ALTER TABLE items ADD price int"
INSERT_TICKET = "INSERT INTO tickets VALUES (1, 7, 100) RETURNING seat, price"
READ_SETTING = "SELECT current_setting('app.fee_percent', true)"


def compare_import(statements, query, user="postgres"):
    """Asserts that `query` has the source's result in the cluster, unless the import fails or mentions custom settings."""
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster, {"app.fee_percent": "12"}) as source:
        source.execute("CREATE ROLE reader LOGIN IN ROLE pg_read_all_data; " + "; ".join(statements))
        expected = source.execute(query)
        source.uri = source.uri.replace("postgres@", f"{user}@")
        exit_code, output = run_import(cluster, source)
        if exit_code != 0:
            raise RuntimeError(output)
        assert cluster.retry_transaction(query) == expected or "custom setting" in output, (
            f"the cluster has another result than {expected}: {output}")


@known_issue("the cluster has another result")
def test_child_keeps_column_order():
    compare_import([CREATE_PARENT, CREATE_CHILD, ADD_COLUMN], INSERT_TICKET)


@known_issue("the cluster has another result")
def test_lost_setting_is_listed():
    compare_import([CREATE_PARENT], READ_SETTING, user="reader")


def test_control_with_superuser_and_earlier_column():
    compare_import([CREATE_PARENT, ADD_COLUMN, CREATE_CHILD], f"{INSERT_TICKET}, ({READ_SETTING})")
