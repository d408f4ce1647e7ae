# The fixes of format 4, measured and checked together

## Cost

The runs are in their order, on one 32-core VM. [The page of earlier figures](figures-of-formats-3-and-4.md#cost-of-the-fixes-of-format-4) has the commands.

| commit | on-sale per second | TPC-B at `READ COMMITTED` per second | seconds that the cores waited for the host |
|---|---|---|---|
| c1b740d | 44,473 | 2,290 | 49 |
| ce69ac6 | 31,700 | 533 | 372 |
| c1b740d | 23,028 | 1,191 | 651 |
| ce69ac6 | 33,604 | 641 | 302 |
| c1b740d | 33,779 | 1,582 | 258 |
| ce69ac6 | 33,963 | 708 | 290 |

The on-sale follows the host's load, and shows no cost at equal load. The new commit had no quiet run. TPC-B keeps about 40% of its rate.
The likely causes are a barrier before each write and a read of the WAL at each commit, which were not measured alone.
Concurrent inserts with a serial key were 39 to 52% slower in single runs of 3 s on a loaded machine.

With the later fixes, on a quieter host:

| commit | on-sale per second | TPC-B at `READ COMMITTED` per second | seconds that the cores waited for the host |
|---|---|---|---|
| c1b740d | 41,289 | 2,263 | 50 |
| f2d9dfe | 40,343 | 726 | 21 |
| c1b740d | 52,917 | 2,514 | 1 |
| f2d9dfe | 51,941 | 830 | 1 |
| c1b740d | 43,837 | 2,182 | 46 |
| f2d9dfe | 50,491 | 781 | 4 |

In the quiet pair, the on-sale is 2% slower, and TPC-B keeps a third of its rate.

The later fixes have no measurable cost for TPC-B. In three alternating runs, c02c6b9 made 580, 717 and 757 per second, and e307d7e
651, 682 and 824.

With certified reads, three more alternating runs of each showed no cost beyond the noise, and no anomaly:

| commit | on-sale per second | TPC-B at `READ COMMITTED` per second |
|---|---|---|
| c02c6b9 | 40,355; 47,107; 37,637 | 763; 761; 727 |
| fa8506e | 44,599; 51,976; 46,467 | 715; 803; 681 |

## Checks

A model that wrote none of the fixes recorded clients' requests under kills, pauses, partitions and lost disks. It found no anomaly.

| commit | engine | transactions | faults |
|---|---|---|---|
| c8de769 | PostgreSQL 15 | 73,237 | 73 |
| c8de769 | PostgreSQL 18 | 23,697 | 25 |
| c8de769 | embedded | 36,003 | 23 |
| 4650157 | PostgreSQL 15 | 13,149 | 16 |
| 3fa4088 | PostgreSQL 15, five certifiers | 14,224 | 25 |
| 3fa4088 | PostgreSQL 15, power losses that discard unsynced writes | 15,041 | 5 |
| 3fa4088 | embedded, five certifiers | 2,349 | 19 |
| 3fa4088 | embedded, power losses | 18,074 | 7 |
| c02c6b9 | PostgreSQL 15, 16 replicas | 24,309 | not recorded |
| c02c6b9 | embedded | 50,695 | not recorded |
| e307d7e | PostgreSQL, 16 replicas | 14,755 | not recorded |
| e307d7e | embedded | 17,964 | not recorded |

It also ran the on-sale on 16 PostgreSQL replicas at 500 per second, with a replica paused for 21 s and a killed leader. None of 35,289
transactions failed or had an anomaly, and `verify` passed. Two observations are unexplained: one `XX000 could not open relation with OID`
in `ADD PRIMARY KEY USING INDEX` beside other DDL, and one `COMMIT` of 20.6 s under three overlapping faults.
