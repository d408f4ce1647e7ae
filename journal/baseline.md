# Baseline

The tag `baseline` is commit `f65e89da44dd`, the first that was measured above 20,000 transactions
per second on both engines. It has no README yet, and one of its sequence tests was failing.

Closed loop, 16 replicas, 3 certifiers, 2 dispatchers and 512 connections on one 32-core EPYC VM, at
scale 50, with a fresh cluster for each run (`scripts/measure-on-sale`). No run had an anomaly.

| engine | warm-up, duration | committed per second, six runs |
|---|---|---|
| postgres | 14 s, 8 s | 20,863; 24,022; 21,862; 24,234; 24,425; 25,722 |
| embedded | 10 s, 7 s | 43,809; 55,515; 49,173; 52,998; 48,531; 54,166 |

The slowest runs are those in which the VM waited longest for its host's processors.
