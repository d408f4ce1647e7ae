# A failed setval rewound its sequence later

Found by a model that tested the core under faults.

**Symptom.** A `setval` got `57014` on a partitioned replica. It took effect when the partition ended, and committed
rows got duplicate numbers.

**Cause.** The agent repeated an unconditional command without a limit.

**Fix.** The agent reserves the counter, has the dispatcher confirm that the statement still runs, and then sends a
command that needs that reservation. Meanwhile the certifier serves no draw and no read of the counter. Their senders poll, and
cancel the reservation after its timeout. So a command that arrives late either is rejected, or follows its reservation
with no use of the counter in between. After a rejection, a running statement tries again with twice the timeout, from
250 ms to 16 s. No result depends on these times.

**Failed attempt.** The command was conditional on a position that the agent had read, within a distance that grew on a busy
sequence. A delayed command then still undid draws within that distance, and rewound an idle sequence after a client had
read `last_value`.

**Cost (reasoned).** Each `setval` needs one more request to the certifier and one to the dispatcher, and delays the draws
of its sequence for that time. The log has the new commands `ReserveCounter`, `CancelReservation` and `ReplaceReservedEpoch`.

**Tests.** `history_failed_setval_rewinds_sequence_later.py`, `history_failed_setval_rewinds_idle_sequence.py`,
`CounterReservationsTest` and `CertifierStateTest.delayedSetvalUndoesNoLaterDrawOrSetval`.
