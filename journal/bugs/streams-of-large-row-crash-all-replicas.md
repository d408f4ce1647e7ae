# Streams of one large row crashed every replica

Found by two models, which tested the connectors and the limits. With six consumers, one `bytea` of 48 MB made a replica with a heap
of 1 GB exit with `OutOfMemoryError`. The streams moved to the next replica, until none was left, and again after each restart.
One consumer and 700 rows with the numeric `1e131000` did the same.

A stream took nothing from the memory budget, and held a row about ten times. It limited a batch by its binary size, which does not
bound the text.

- A stream now waits for a reservation before it decodes a large log entry or chunk (`StreamMemory`). After 10 s it frees what it
  holds, and the dispatcher tries the next replica, so streams cannot deadlock.
- Values refer to the row's bytes, the agent writes the hex text of a `bytea` itself, and a large message leaves in fragments
  (`StreamOutput`). So the dispatcher holds only its window. If the replica fails inside a row, the next one sends the row again, and
  the dispatcher skips what the consumer has, after comparing length and checksum (`FragmentTracker`).
- The server returns a batch's texts only up to eight times their binary size. A longer one follows alone, with a reservation for
  its measured length. One that exceeds the whole budget ends the stream with `53200`, as it would end a `SELECT`.
- A stream ends with `57P03` after two replicas were lost at one position.

[The design page](../request-isolation.md) has the options. The costs: the server formats a long text three times, and a stream
that ends inside a row closes its connection without an error that the consumer could read. A dispatcher of 0.2.0 gets whole
messages, without this bound, until it is upgraded.

The first version had the server format 50 values in one row. A model that tested it made that backend take 1,430 MB, so each value
now has a row of its own.

The tests are `change_stream/test_streams_of_large_row_crash_all_replicas.py` and `test_stream_batch_exhausts_server_memory.py`.
