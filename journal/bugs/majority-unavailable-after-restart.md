# Two of three certifiers served nothing after a long stop or a reboot

It was a documented limit. A model that tested durability reproduced the reboot.

**Symptom.** One certifier was down. Another returned with its intact disk after over 30 s, or after a reboot. Clients got
57P03 until the first was back.

**The long stop is fixed.** The record no longer expires, because
[generations](certifier-returns-to-former-disk.md) show whether the node has run elsewhere.
`SharedMemoryRecordTest.majorityServesAfterOneOfItsNodesWasStoppedForLong` is the test.

**The reboot has no safe fix.** A, B and C hold the same log, and C is cut off.

1. In one run, A fails, and B reboots with its intact disk.
2. In another, a snapshot of B's disk is taken, and A and B commit X. A fails, and B reboots with that snapshot.

When C is reachable again, B and C have the same disks and memory in both runs, and the runs can take equal time. So they
act alike. Serving in the first run means losing X in the second, which has one old disk and one stopped node, and so is
within the promise of durability.

The proof needs three premises, which all hold:

| premise | why |
|---|---|
| A disk can be old without a sign. | Restoring a disk's snapshot is allowed, and a block-level one keeps inode times. A marker of a clean shutdown can be in the snapshot too. |
| Nothing else of B survives a reboot. | The product requires no hardware counter or second disk. |
| No other node must know X. | A commit waits for no replica, and dispatchers store nothing. Asking them could reveal some losses, but their silence proves nothing. |

Five certifiers tolerate one reboot beside one failure. `durability_k19_majority_after_reboot.py` stays as an expected failure.
