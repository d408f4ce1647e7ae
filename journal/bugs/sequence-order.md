# A later transaction got a lower serial id

The documentation listed it as a difference, and a model that tested isolation reproduced it.

**Symptom.** Under concurrent insertions, a transaction got a lower id than one that was acknowledged before it began.

**Cause.** Each replica served a busy sequence from a cache that was up to 100 ms old.

**Fix.** A cache serves only the transactions that began before it was requested, whatever the sequence's `CACHE`.

**Cost (reasoned).** The first draw of a short transaction nearly always waits for a certifier log entry. Fewer cached
values are used, so the gaps are larger. An [exclusive cache](../locking-speed.md#sequences) has since removed that wait
while one replica draws all values.

**Tests.** `isolation_k14_sequence_order.py`,
`SequenceAllocatorTest.servesOnlyTransactionsThatBeganBeforeTheCacheWasRequested`.
