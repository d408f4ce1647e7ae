# Every node leaked 28 MB of heap a day

Found by a model that tested limits.

**Symptom.** An idle node of any role retained five more objects every 500 ms. Nodes that had started together would have run
out of memory together, within three months for a heap of 2 GB.

**Cause.** The main thread waited for the stop request with `CompletableFuture.allOf` and a timeout on a later stage. Each call left
a dependent on the pending future.

**Fix.** `Polling.waitForAll` uses `get` with a timeout, which removes its waiter. That also covers the loops of `verify` and `backup`.
The other uses of `allOf` and `anyOf` wait for futures that end with their request, or run once.

**Cost.** None. **Test.** `test_idle_node_leaks_heap.py`.
