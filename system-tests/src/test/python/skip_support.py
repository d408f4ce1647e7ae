"""Creates a version that only replica-1 can apply."""

from durability_support import get_data_directory

PAGE_BYTES = 8192
QUERY = "SELECT buyer FROM sales WHERE seat = 1 AND random() >= 0"


def commit_duplicate_key(cluster):
    """Zeroes the page of seat 1 on replica-1, inserts that seat again there, and returns the version."""
    cluster.retry_transaction("CREATE TABLE sales (seat int PRIMARY KEY, buyer text)")
    cluster.retry_transaction("INSERT INTO sales SELECT generate_series(1, 500), 'first'")
    [(relation_path, page_index)] = cluster.retry_transaction(
        "SELECT pg_relation_filepath('sales'), (ctid::text::point)[0]::int FROM sales WHERE seat = 1", replica=1)
    cluster.run_command("cluster", "stop-node", "replica-1")
    with open(f"{get_data_directory(cluster, 'replica-1')}/engine/data/{relation_path}", "r+b") as file:
        file.seek(page_index * PAGE_BYTES)
        file.write(bytes(PAGE_BYTES))
    cluster.run_command("cluster", "up")
    cluster.retry_transaction("INSERT INTO sales VALUES (1, 'second')", replica=1)
    cluster.retry_transaction(QUERY, replica=1)
    return cluster.get_committed_version()
