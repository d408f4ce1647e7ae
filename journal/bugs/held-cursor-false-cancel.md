# A held cursor got 57014 without a cancel request

Found by a model that tested the clients. Another replica added a column while a `DECLARE ... WITH HOLD` read the table.

**Cause.** The applier cancels its blocker. A transaction in its local commit dropped the reason, and reported the
backend's error.

**Fix.** `TransactionFinisher.cancelCommit` keeps the reason, which replaces the 57014. It is 40001 here, so the
statement can be retried. No attempt failed.

**Cost** (reasoned, not measured). None.

**Test.** `clients_held_cursor_reports_false_cancel.py`.
