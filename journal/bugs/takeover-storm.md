# Two dispatchers deposed each other's home without end

Found by a model that ran partial partitions under load, and again by one that tested 16 machines.

**Symptom.** Each dispatcher could not reach the replica that the other preferred. The home changed 30 to 70 times per second, and almost no
transaction with a lock committed. A dispatcher that returned from a partition also deposed a healthy home, because its links reopen one by one.

**Cause.** An event loop judged the home by its own link, replaced it at once, and chose the first replica that it reached.

**Fix.** A home that was named after the loop last heard from it keeps a term of 1 s, which doubles up to 4 s. Its successor is the replica
that has not been the home for the longest time. No loop names a successor with which it has regained contact in the last second.
See the [design](../lease-epochs.md).

**Cost.** The clients of a dispatcher that is cut off from such a home wait for up to 4 s more. A takeover within a second after the successor's
start or return waits for the rest of that second.

**Tests.** `test_partition_causes_takeover_storm.py` (no takeover and 320 commits without an error in the 8 s that had 247 takeovers), and `LeaseEpochTest`.
