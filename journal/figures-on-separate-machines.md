# The builds behind the figures on separate machines

[The page of earlier figures](figures-of-formats-3-and-4.md) reports runs of several builds of one afternoon.

| runs | build |
|---|---|
| 10,000 connections, `burst` on four cores (two lanes), the killed dispatcher | `a7e62a0` |
| The first runs at 80,000 and 90,000; most of the plot up to 8 replicas | `74cd103`, with one lane and the stream from followers two thirds of the time |
| Data larger than memory; migrations on four cores; the paused replica and `burst` on eight | `5c773de` |
| Ten minutes, and the killed leaders | `dd84d37` |
| Migrations on eight cores | `512df2a` |
| 16 and 32 replicas, and the passing steps of 1, 2 and 8 | `d2b6d66` |
| The comparison with the release, eight cores, light load, contention, and the last two tables | `8f3dc3f` |
| Ten minutes with a forgotten transaction; 30,000 with little cache | `fb68d73` |
| The peer and one server on VMs | [An earlier day's runs](shorter-path-on-vms.md) |

## What the profiles show

- **Four cores** run out of CPU near 90,000: see the [roofline](designs-measured-alone.md#roofline).
- **Eight cores** were first limited by the leader's network. At 130,000 the barrier took 21 ms and an entry's
  replication 14. With the stream on the followers they take 10 and 7 at 120,000. At 140,000 apply lags by 49 ms
  with 4.6 cores busy. A batch is merged and planned on one thread before its lanes start, and waits for the slowest.
- **Ten minutes.** Backups ran for much of the time at this data size. A copy of 32 MB per second raised an entry's
  replication from 6 to 10 ms in other runs. Smaller or compressed blocks were not tried.
- **A restarted certifier** replays up to 128 MB of its Raft log in a cold JVM. A shorter snapshot interval was not
  tried, because each snapshot writes the whole conflict window.
- **Larger than memory.** The first 90 s had almost no page cache by mistake, and one driver of ten reported nothing.
  After the correction nine committed about 41,000 of their 54,000. The replicas spent 37 to 43% of their time in the
  kernel and 1 to 2% waiting for the disk, so CPU was the limit. Readahead could not be changed there. Routing by key
  [made no difference](routing-by-key.md) at 30,000. The replica's whole memory, with its JVM, was about 2.4 GB.
- **Bulk jobs on four cores.** An insert of 5 million rows took 155 s and an update 153 s, on replicas that were
  already 90% busy. `ADD COLUMN` there sent the whole on-sale to the home replica for 3 s, which has been fixed.

Not measured: `baseline` again, and the peer alternating with the product on VMs.
