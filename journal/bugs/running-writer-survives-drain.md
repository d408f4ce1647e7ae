# A running writer outlasted a drain and its lease

Found by a model that tested the core, by reading `HeldLocks`.

**Symptom.** A writer away from the home updated a row, and its request ran for over 7 s more. A buyer at `READ COMMITTED` got that row after the
drain's 2 s. Both counted, inserted and committed.

**Cause.** A drain waited for a run in flight, but a grant aborted only an explicit transaction for the locks of its ended batches. The check of the
result and the certifier both look at the current lease, which had ended by then.

**Fix.** Each holder remembers the grants of its tables to other replicas for as long as its attempt lives. An open result or a writeset with such a table
runs again at home, or gets `40001`. That covers implicit transactions and a slow `COMMIT` too. A barrier precedes the submission if the event loop can
have missed a grant during the run. Aborting at the grant was rejected, because a long routine with unknown tables may only read.

**Cost.** A long write runs twice if one of its tables is leased meanwhile.

**Open.** If the submission itself is delayed for a drain and the whole lease, the certifier accepts it. Closing that needs the grant's number in the request.

**Test.** `test_running_writer_survives_drain.py`.
