# One hung disk filled the two sound ones

**Found by** an independent test, on real processes with disks of 1 GiB.

**How it showed.** One node's syncs hung, and its process stayed up. The other disks, with almost no rows, were full after 672 MiB of calls, and two of three kernels had no leader.
Killing the hung node did not help. With that node killed at the start, the sound disks never held over 350 MiB.

**Cause.** Three things. The leader kept the log for any follower that was not silent, and a hung one answers heartbeats. That was up to 8 GiB on every replica, whatever its free space.
And a replica whose write had failed demanded room before it opened its folder, though only opening it would have made room.

**Fix.**

- A follower that is behind, and has got no further for ten seconds, counts as down. A snapshot whose parts are queueing counts as progress.
- Once a disk is seven eighths full, the log that is kept for others is at most a quarter of its free space, as measured when each segment begins.
- A replica that fails and is short of room deletes the segments that its checkpoint covers.
- A forgotten follower is then offered a snapshot every 30 s. It begins none while a write of the last one hangs, or each would have cost it a thread and 8 MiB.

| Option | Verdict |
|---|---|
| Keep no log for others on a disk that is nearly full | Rejected. That is a tenth of the disk, and a busy kernel could then never move off it, since its snapshot would outlast its log. |
| Read the checkpoint's mark from the failed disk, and delete up to there | Rejected. After a failed sync, what can be read may not be durable. The replica remembers the index that it knew to be durable. |

**Cost.** A follower that stalls for over ten seconds, and falls more than 128 MiB behind, needs a snapshot. A process that starts on a full disk deletes nothing, since it remembers no index.

**Test.** `SmallDisksTest`, with one case for each of the three causes. On real processes, a sound disk now held 399 MiB at most.

**What the first fix broke.** It kept only a quarter of the free space on any disk. In an independent test a refill over 40 Mbit/s began its fifth snapshot after 163 s, while 227 MiB of the sound disks' 1 GiB stayed free. 0.6.0 refilled in 85 s.
That limit now applies only to a disk that is seven eighths full, which is just before it counts as nearly full. The test is `aFollowerThatIsCatchingUpIsKeptTheLogThatFits`.
