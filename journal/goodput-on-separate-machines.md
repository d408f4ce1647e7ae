# Goodput on separate machines

## Question

The row cache, lazy replicas with a small active set, shared backends and pacing were all tuned on one machine, where a round trip takes
0.1 ms and all nodes share the cores. Do their gains hold between hosts, with a round trip of 3 ms? One machine cannot answer that: it
has no 64 cores for replicas, and every rule that depends on the host of a replica was tested only in simulations.

The target is a goodput of 120,000 per second at a p99 of 100 ms on 16 four-core replicas. c1b740d made 70,000.
