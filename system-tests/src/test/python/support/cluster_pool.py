"""Clusters that consecutive tests share, because a start costs more than a short test."""

import gc

from support.cluster import Cluster

RESET_SQL = "DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC"
# What a test could leave behind outside the schema public.
LIST_GLOBAL_STATE_SQL = """
    SELECT 'schema ' || nspname FROM pg_namespace WHERE nspname !~ '^pg_(toast_)?temp_'
    UNION ALL SELECT 'role ' || rolname FROM pg_roles
    UNION ALL SELECT 'setting ' || unnest(setconfig) FROM pg_db_role_setting
    UNION ALL SELECT 'extension ' || extname FROM pg_extension
    UNION ALL SELECT 'casts ' || count(*) FROM pg_cast"""


class ClusterPool:
    """Holds one cluster for each distinct dictionary of the arguments of Cluster."""

    def __init__(self):
        self.clusters, self.initial_states = {}, {}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for cluster in self.clusters.values():
            cluster.__exit__()

    def get_cluster(self, arguments):
        key = repr(arguments)
        if key not in self.clusters:
            self.clusters[key] = Cluster(**arguments).__enter__()
            self.initial_states[key] = set(self.clusters[key].retry_transaction(LIST_GLOBAL_STATE_SQL))
        return self.clusters[key]

    def reset_cluster(self, arguments):
        """Asserts that the replicas are equal, and that emptying the schema public restores the initial state."""
        cluster = self.clusters[repr(arguments)]
        # It closes the test's connections, whose transactions could hold locks.
        gc.collect()
        try:
            if cluster.replica_count > 1:
                cluster.run_command("verify", "--no-rebuild")
            cluster.retry_transaction(RESET_SQL)
            assert set(cluster.retry_transaction(LIST_GLOBAL_STATE_SQL)) == self.initial_states[repr(arguments)], (
                "the test has changed state outside the schema public, so it needs the fixture `cluster`")
        except BaseException:
            self.discard_cluster(arguments)
            raise

    def discard_cluster(self, arguments):
        self.clusters.pop(repr(arguments)).__exit__()
