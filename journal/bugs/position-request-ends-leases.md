# The last identity value gave `55000`

Found by a model that tested the core.

**Symptom.** An `INSERT` that drew the last value of one identity column failed if the table had a second one. So did a `nextval`
after an `ALTER SEQUENCE` of another sequence in the same `DO` block.

**Cause.** A request for a counter's position ends the statement's leases. Two of its three callers took no new ticket, so the
backend went on drawing from its copy of an ended lease.

**Fix.** All callers use `read_position`, which takes the ticket.

**Tests.** `SequenceStorageTest.drawsTheLastIdentityValueBesideAnotherIdentity` and
`continuesDrawsAfterAlteringAnotherSequenceInTheStatement`.
