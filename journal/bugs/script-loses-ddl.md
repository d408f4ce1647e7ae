# A dynamic script lost one command and repeated another

Found by a model that tested the applier. One `EXECUTE` had two `SELECT INTO` and two `ALTER TABLE`. It committed, and
every replica lacked the first `ALTER TABLE`.

`DdlResolver` matches the server's events with the script's commands by their order. `SELECT INTO` gave an event, but
did not count as a command. It now does.

The trial had not noticed, because it compared only names and expressions. It now also compares the columns,
constraints, indexes, triggers and privileges of each relation that the origin has changed, so another mismatch of this
kind gets `0A000`. That costs two catalog queries for each schema change (reasoned).

The tests are `repeatsEachCommandOfScriptWithSelectInto` and `refusesChangeThatReplicasWouldNotRepeat` in `DdlReplayTest`.
