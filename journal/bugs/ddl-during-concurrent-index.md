# DDL late in a concurrent index build blocked writers

Found by a model that checked histories. The trial of the DDL failed while the index was `enforcing`, and its retries
kept the fence for which the index waited. The trial now stops the builds of its replica and repeats, as a committed
change does. The cost is that builds on other tables restart there too. In
`history_ddl_during_concurrent_index_blocks_writers.py`, the longest update took 5.0 s before and 0.3 s after, in one
run each.
