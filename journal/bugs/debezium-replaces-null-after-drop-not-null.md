# Debezium replaced NULL after DROP NOT NULL

Found by a model that tested the connectors. After `ALTER COLUMN ... DROP NOT NULL`, Debezium emitted 0, an empty string or the old
default for NULL, without an error, until its stream restarted.

A Relation message has no nullability and no defaults. Debezium reads them from the catalog whenever it gets one, and `pgoutput`
sends one after every change of the table. `StreamWriter` sent it only if its content differed.

Each schema change now makes the stream describe every table again before its next row. Adding those attributes to the
comparison would have missed the next one, such as the labels of an enum. The cost is one Relation message, and Debezium's
queries for it, for each written table after each schema change.

The test is `change_stream/test_debezium_replaces_null_after_drop_not_null.py`.
