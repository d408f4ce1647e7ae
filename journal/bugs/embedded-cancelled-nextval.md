# A cancelled nextval waited 5 s on the embedded engine

Found by a model that tested suspected bugs.

**Symptom.** A cancelled `INSERT` with a serial key got `57P03` after 5 s, although the certifier was healthy.

**Cause.** A cancel request discards the pending claim, and the worker that waited for the lease noticed only an abort.
It ignored `statement_timeout` too.

**Fix.** The wait runs the statement's interruption check every 10 ms, as `pg_sleep` does.

**Tests.** `suspected_embedded_cancel_stalls_nextval.py`, `OperationsTest.interruptsTheWaitForASequenceValue`.
