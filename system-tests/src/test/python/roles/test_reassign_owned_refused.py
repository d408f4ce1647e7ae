"""A plain REASSIGN OWNED that changes an owner gets 0A000.

Trigger: REASSIGN OWNED, alone and before DROP OWNED and DROP ROLE. OWNER TO.
Former cause: OperationWriter had two `else if` branches for StatementKind.DDL. The new one for BypassRlsOption made the
  one with `capture.enqueueAfterStatement` unreachable, so the statement was never recorded.
"""

import psycopg2
import pytest


@pytest.mark.cluster(dispatchers=1)
def test_reassign_owned_refused(cluster):
    failures = []
    for role, suffix in [("first_role", ""), ("second_role", "; DROP OWNED BY second_role; DROP ROLE second_role")]:
        table = f"{role}_table"
        cluster.retry_transaction(f"CREATE ROLE {role}; GRANT {role} TO lazyrep; GRANT CREATE ON SCHEMA public TO {role};"
                                  f" CREATE TABLE {table} (id int); ALTER TABLE {table} OWNER TO {role}")
        statement = f"REASSIGN OWNED BY {role} TO lazyrep"
        try:
            cluster.retry_transaction(statement + suffix)
        except psycopg2.errors.FeatureNotSupported as error:
            failures.append(f"{statement + suffix}: 0A000 {error.diag.message_primary}")
    owners = [cluster.retry_transaction("SELECT tableowner FROM pg_tables WHERE schemaname = 'public'", replica=replica)
              for replica in (1, 2)]
    assert not failures and owners == [[("lazyrep",)] * 2] * 2, f"errors: {failures}; owners: {owners}"
