# Each design of the shorter path, measured alone

The hosts of the VMs change a run's latency by a third from minute to minute, so consecutive runs cannot show a
gain of a few milliseconds. Instead the ten dispatchers of **one run** had different settings, and the settings
rotated over five runs until each VM had had each one. 16 four-core replicas, `a7e62a0`, 50,000 per second.
A cell is the mean p50 and the median p99 of ten drivers, in ms.

| turned off | cached read | other read | `order_receipt` | `hold` | `pay` |
|---|---|---|---|---|---|
| Nothing | 8.3/20 | 9.4/24 | 14.3/33 | 24.0/46 | 35.5/62 |
| Autocommit statements during the barrier | 8.6/21 | **14.6/31** | 14.9/31 | **28.9/50** | 36.5/62 |
| Interactive ones during the barrier | 8.1/18 | 9.1/21 | **17.7/35** | 23.4/40 | **38.3/62** |
| Early snapshots | 8.2/19 | 9.3/21 | **17.9/34** | 23.7/43 | **37.5/62** |
| One barrier feed per dispatcher | 8.7/22 | 9.8/25 | 15.0/35 | 24.4/43 | 36.4/65 |

Each of the first three saves most of a round trip where it applies, at no visible CPU cost (0.94 to 0.96 cores
in every row). The shared feed saves 0.4 ms. The commit preview is a setting of the replicas, so it was compared
between consecutive runs at 80,000: `pay` took 13.1 ms more than `hold` with it, and 19.2 ms more without.
All these settings are now constants.

## The barrier's answer goes to the replica: no gain

`9620f75` sends the first statement of an interactive transaction with the barrier. The replica waits until the
stream has brought what the leader knew at that barrier, applies it, and executes. The stream carries the answer,
so the leader sends no further packet, and the dispatcher still validates. Two rotations, 6 or 7 drivers per row:

| used for | cached read | `order_receipt` | `pay` |
|---|---|---|---|
| No transaction | 8.5/22 | 13.5/32 | 36.1/65 |
| Those that need the barrier's version | 8.1/20 | 12.6/28 | 34.4/58 |
| All | 8.2/20 | 16.3/43 | 38.9/74 |

The second row differs from the first as little as the cached read does, which it cannot affect. Under load, apply takes longer than
the half round trip that this saves, and at light load speculation already succeeds. It was removed.

## The stream comes from followers: a gain only at high rates

I expected the leader's 16 copies of each entry to delay barriers in its network queue. `1dc2285` switches the
source every 10 s within one run. Medians of 18 seconds each, at 70,000:

| source | reads | updates |
|---|---|---|
| The leader | 10.7/32 | 29.8/72 |
| One follower | 10.4/33 | 28.2/71 |
| Both followers | 10.6/34 | 29.2/76 |

I removed it, too early. On eight-core replicas at 120,000 the same three sources gave updates 219/535, 91/215 and
82/200, in a run that began cold. Replicas now spread over the followers while the leader would send over 80 MB per
second, before compression. A follower that trails by 100 ms is not used.

## Huge pages: 2 to 4%

Half of the replicas and dispatchers had them for shared buffers and heap, in the same two runs. The servers of those
replicas used 1.00 and 1.04 cores against 1.07 and 1.05, where the same VMs had differed by 3 to 4% without. The
JVMs showed nothing. Not adopted.

## Two lanes on four cores: no reliable gain

| lanes | 70,000 | 80,000 | 90,000 | 100,000 |
|---|---|---|---|---|
| 1 | 40, 71 | 40, 99; 52, 87; 76, 144 | 112, 175 | falls behind, twice |
| 2 | 34, 75 | 37, 89; about 110, 187 | | 103, 185; falls behind |

Each pair is the read and update p99 of one run. With lanes in use, the clients' backends took 1.08 cores instead of 0.82 at
80,000, mostly for the snapshot check, and four cores have none to spare. The default stays at one.

## Roofline

| limit | calculation | bound | measured |
|---|---|---|---|
| A replica's CPU | At 80,000: apply 0.65, backends 0.82, agent 0.54, tunnel 0.27 and kernel 0.57 cores. These VMs never showed more than 3.3 of 4 busy. | 93,000 | 80,000 within the limit, 90,000 committed |
| `hold` | 3 round trips, a quarter of an entry's replication and a sixth of a barrier's | 10 ms at the idle 3 ms; 19 ms at the 5.5 ms of the loaded tunnel | 22 to 24 ms |
| `pay` | Two more round trips | 16; 30 ms | 35 to 37 ms |

So the path is within 1.3 times of what the loaded network allows, and 2.3 times of the idle one. The applier's profile is
memory latency: `_bt_compare` 12%, buffer lookups 6%, pruning 11%, nothing else above 4%. A dispatcher's is `send`.
More goodput needs fewer packets or cheaper statements, and no round trip is left to remove without weakening a promise.
