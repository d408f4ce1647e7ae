# Routing by key

Removed, because no measurement showed a gain. Commit bdae3d3d has it (`KeyRouting`).
The same commit has `TableCreation`, which let `CREATE TABLE` start before the previous schema change was applied. That was
removed with it, because it was never measured alone.

With data larger than memory, routing by expected wait makes every replica cache the same pages.
With 5.4 GB of data and 1.8 GB of cache, a fifth of 60,000 transactions per second failed.

## Which hash

The first idea was the hash of the statement's scope, which the barrier already uses. It does not
partition pages: one seat and its section are different scopes in the same page, and the 50 or more
rows of a page would have owners on every replica. So the key is the **first column** of a unique or
foreign key, without the table. If that column is the whole key and an integer, 256 consecutive
values share an owner, as they share an index page. Random keys, such as UUIDs, still divide the
busy rows among the replicas, but not the pages of a uniform load.

The owner is the healthy replica with the highest rendezvous hash, so dispatchers agree without
messages, and a failure moves only that replica's keys.

## Uneven traffic

The busiest of 200 events gets 17% of `on-sale`, and one of 16 replicas should get 6%. A fallback by
expected wait alone would first let the owner's queue grow, and then move its cold keys as much as
the hot one. So each event loop counts keys in 4,096 decaying counters. A key with more than a quarter
of one replica's share has no owner, and keeps the shared packets. That also covers a first column with
few values, such as a tenant. The owner of any other key is worth 5 ms of expected wait.

## When

Routing by key gives up shared packets, which were worth about 7% of a replica's CPU
([separate machines](separate-machines.md)), and packing on one host. So `dispatcher.key_routing = auto`
uses it only while half of the replicas report that apply reads from disk. A first version stayed on for
30 s longer, in case the routing ended its own signal. It cannot, because every replica applies every
update, so that was removed. For the same reason only the pages that are read and rarely written add up.

A read-only load never raises that signal, and needs `on`.

The simulation tests the placement. These choices were made by reasoning, without timing alternatives.

## Measured: no gain on `on-sale`

15 four-core replicas with 4.5 GB of data and about 1.5 GB of cache, `fb68d73`, 30,000 per second, four consecutive runs:

| `key_routing` | disk reads per replica and second | reads, p50/p99 in ms | updates |
|---|---|---|---|
| `off` | 2,134; 2,262 | 9.1/32; 9.2/26 | 26/71; 27/58 |
| `on` | 2,141; 2,095 | 8.7/28; 7.9/36 | 27/67; 23/86 |

Every replica applies every update, and this workload reads the pages that it writes, so the caches cannot add up.
It showed no cost either. It stays for data that is mostly read, where its gain is still unmeasured.
