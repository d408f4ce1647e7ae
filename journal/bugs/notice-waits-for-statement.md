# A notice arrives only with its statement's result

**Found** by a model that tested clients. A long routine's `RAISE NOTICE` shows no progress. This is open.

**Cause.** The agent sends a run's output when it ends or has 64 kB. The dispatcher also holds the output of an autocommit update.

**Why it is not fixed (reasoned).** Hedging, retries and replays need a batch of which the client has seen nothing. Each option loses more:

| option | effect |
|---|---|
| Send each notice at once, which ends retries | A trigger with a notice, or `DROP ... IF EXISTS`, turns every hidden conflict into `40001`. |
| The same after a delay | Long jobs, which conflict most often, lose their retries, and a lock wait decides whether a short one does. |
| Send it and still retry | The client sees notices twice, and values from an attempt that was discarded or whose snapshot was not yet validated. |

**Test.** `clients_notice_waits_for_statement.py` is an expected failure.
