# A hung disk stopped commits or backups

Found by a model that tested durability.

**Symptom.** The fsyncs of one certifier blocked. If it led, all commits stopped after about 80 MB, and no election began.
If it followed, no backup was stored, and `status` reported no problem.

**Cause.** Heartbeats come from threads that do not use the disk. JRaft always counts the leader as alive, and an image
call fails only if the heartbeats stop. Only a write error took a node out of service.

**Fix.**

- A leader closes its log once the others have committed entries and its own log has not advanced for 5 s. The rule
  is relative: if a majority of disks is slow, nothing commits, and the leader stays.
- Certifiers and replicas sync one byte every second (`DiskMonitor`). After 10 s without a response, the node is not up
  and makes no offer for a backup or rebuild. After 20 s, it closes the image connections that have had no reply for as long,
  and a replica fails its transactions and takes no new ones. All of this ends with the next response.

All times count timer ticks, so a pause of the process does not count.

**Rejected.** A progress counter in image heartbeats: a checksum of one large table and a checkpoint report no progress,
and would need exemptions.

**Cost.** One fsync per second and node. Sessions with temporary tables end on a replica whose disk needs over 20 s.
A hang of one file on a disk that otherwise responds is detected only for the leader's Raft log.

**Tests.** `durability_leader_disk_stall.py`, `durability_follower_disk_stall_stops_backups.py`, `ImageConnectionTest`,
and the `stall_*.py` scripts, each of which stalls one disk or link under load.
