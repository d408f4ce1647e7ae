# What a dispatcher's time is spent on

## Problem

In the [full-size job](where-the-time-goes.md), dispatchers took 97 µs per transaction, and their event loops were the serial stage.

## Method

All figures are from ten cores of a VM whose other cores were busy, so the costs are about 1.6 times those of the full-size job.
Consecutive windows differed by 20% there. But two dispatchers of one cluster differed by about 2% in the same window. So builds and options
ran **side by side**: four dispatchers with two loops each, 2 replicas, scale 30 and 256 connections in a closed loop. Each run started
them anew in another order, warmed them for 55 s and measured 12 s. The compilers' threads are not counted.

## Profile

4 replicas, scale 200, 160 connections, 13,000 per second, after two minutes.

| part | share of the samples |
|---|---|
| `send` to clients | 23%, of which 9 wake the client's thread |
| `send` to other nodes | 7% |
| `epoll_wait` and `recv` | 9% |
| The barriers' thread, with its system calls | 17%, of which 4 patch cached rows |
| Looking up and computing cached results | 6% |
| Codecs | 6% |
| Planning for the lease | 4% |
| Metrics; admission; copying the recent barriers | 1% each |

A request takes one `recv` and one `send`, so no system call is left to merge. No method of ours has 2%. Caching a prepared statement's
plan could save at most those 4%, and was not built. The driver has 60% of its samples in the kernel, and our own code there is small.

## JVM and transport

µs per transaction. Each column is one run.

| dispatcher | 1 | 2 | 3 | 4 | 5 | against the first row |
|---|---|---|---|---|---|---|
| Unchanged | 191.5 | 205.1 | 156.5 | 163.3 | 178.5 | |
| **Transparent huge pages** | 173.6 | | | 146.0 | 165.2 | -9, -11, -7% |
| Young generation of 192 MB | 179.1 | | | | 178.2 | -6, 0% |
| **Both** | | 179.8 | | | 161.1 | -12, -10% |
| io_uring instead of epoll | | 201.3 | 151.0 | 157.1 | | -2, -4, -4% |
| Netty's pooled allocator | | | 153.0 | | | -2% |
| JDK 25 | 186.7 | | | | | -3% |
| Without `CachedExecution` | | 216.0 | 163.1 | 166.5 | | +5, +4, +2% |

The [JVM options](local-jvm-options.md#huge-pages-and-the-young-generation-of-large-clusters) were adopted.

io_uring was not. The trial only replaced the handler and the two TCP channel classes, with Netty's defaults. Its gain is 1% of the cluster's
CPU. It would be a second transport to test under every fault, because epoll must stay for kernels and containers that refuse io_uring,
and it needs its own form of the polling and of the keepalive options.

`CachedExecution` stays: its dispatcher was cheaper in all three runs, and completed 7, 2 and 1% more transactions. A first comparison had
shown 16%, but it was void. Without that class, reads were executed speculatively and never reached a cache. In the table they skip the speculation.

## Fast paths that act on other nodes

A runtime switch alternated in the cluster of the profile. In the second run, with huge pages, the cache was still filling during the first three windows.

| | hits in the last window | µs per transaction, all nodes | per second |
|---|---|---|---|
| First run, windows of 3 s | 65% | 641; 673; 554; 679 | 12,623; 12,607; 14,477; 12,389 |
| Without the row cache | 26% | 787; 569; 702; 680 | 9,741; 14,332; 11,849; 12,647 |
| Without scope tags | 66% | 650; 662; 624; 533 | 11,806; 11,983; 12,886; 15,817 |
| Second run, windows of 2 s, with [blocks](row-cache.md#adjacent-scopes) | 74% | 631; 561; 613; 512; 530; 415; 513 | 12,842; 17,211; 15,818; 16,054; 15,372; 20,490; 16,502 |
| Without the row cache | 26% | 621; 554; 632; 539; 583; 540; 607 | 12,954; 14,864; 14,252; 15,486; 14,392; 16,028; 14,522 |
| Without scope tags | 72% | 549; 476; 521; 415; 493; 497; 506 | 14,792; 16,308; 17,922; 19,136; 16,573; 17,548; 16,892 |
| The same, with an eighth of the slots | 75% | 564; 569; 452; 563; 492; 492; 442 | 14,218; 14,141; 19,444; 15,440; 15,492; 17,898; 19,050 |

**The row cache stays.** At scale 200 it gains nothing while it fills. In the last four windows it saved 5, 9, 23 and 16% of the CPU. The side without it
still paid for the patches. The closed loop's p99 was no better: 26 and 59 ms against 25 and 52.

**The scope tags of d5bb413a were removed.** Speculations failed in 1.2 to 1.3% of the transactions on each side, also with an eighth of the slots,
which stands for eight times the rate. With the same memory, a tagged table forgets a version about as soon as a plain one does on average.
A workload that depends more on the result cache was not measured.
