# Admission control

In `burst` on separate machines, reads were over the limit in 3 of 10 seconds, and the cluster was
normal only 5 s after the overload.

## A model

The machine was too busy for timing, so the controllers were compared in a throwaway queueing model in
steps of 1 ms: 12 event loops, 2,160 connections, a round trip of 4.6 ms, 8 replicas with noisy batched
apply, and heartbeats. Updates go from 1,200 to 12,000, 50,000 and 12,000 per second. With 50 µs per
writeset and the old controller it gave about 16,000 updates per second and a recovery of 5 s, as measured.
Its waits are not latencies of the product, and it has no contention for cores.

It showed what the VMs' figures had hidden: **the worst second is the first**. The old limit was infinite
while the lag was healthy, and then fell by at most 30% per feedback delay, while 34,000 surplus
updates per second entered.

The 95th percentile of the wait for the newest version, in ms, over two or three seeds:

| controller | first second | worst later second | updates per second | update p99 at the jump to 12,000, with 4 loops |
|---|---|---|---|---|
| Old | 189 to 210 | 69 to 112 | 15,500 to 15,900 | 51 to 55 |
| Rate = 0.4 s average × √(target / lag), at least 2,000 while healthy | 47 to 72 | 83 to 88 | 16,500 to 16,900 | 111 to 173 |
| With a 50 ms average whenever the lag is healthy | 99 | 136 to 193 | 16,500 to 16,600 | 54 to 55 |
| With a 50 ms average only after a time without a backlog (chosen) | 44 to 61 | 72 to 105 | 16,300 to 16,600 | 51 to 54 |

Exponents of 0.3 and 0.8, and averages of 0.25 and 0.6 s, differed by less than the seeds did. The later
seconds did not improve. The second row delayed updates at the start of an ordinary peak, which 12 loops
had hidden, because each has its own floor.

## Recovery

It depends on apply, and hardly on the controller. The driver ends the overload with one second of
arrivals in hand. At 16,500 per second the model recovers in 4 to 5 s, and at 26,000, with a cost
function for parallel apply, in 3 s, with an update p99 of 190 to 430 ms in the last. The target of 20 ms is a
backlog of hundreds of writesets at these rates, which is enough for every apply connection.

Refusing updates at once while a queue persists, as CoDel does, would keep the driver's backlog short.
It was not built: a dispatcher cannot tell that overload from a closed loop with many connections,
which today only slows down, and would then get 57P03.

## Idle replicas

The lag was that of the replicas in use, so updates were delayed while idle ones were healthy
([one machine](one-machine-tuning.md)). It is now the lower of the first quartiles of those in use and
of all. Idle replicas that fall behind on a slow host therefore still do not count. Replicas with an
[old snapshot](old-snapshots.md) never count.

## The target between hosts

On VMs, five round trips were too little and differed between dispatchers. The target there is now twenty
round trips, up to 60 ms. [The runs on VMs](shorter-path-on-vms.md) have the figures.

## A burst that saturates the cores

On 10 shared cores, `burst` had a read p99 of 23 to 33 ms in the overload, and recovered in 2 s. Admission looks only at the apply
lag, and there the updates also compete with reads for cores. A second signal was designed: the mean latency of short reads. It
needs a baseline for each statement, or else a few slow reports would throttle a healthy ingest, and a floor, or else it would
slow every closed loop. It was not built, because after the row cache and the shared backends the same scenario gave 13 to 18 ms in
nine seconds, and 28 ms in one, at a 70% higher rate. Each figure is from one run.
