# Bulk copies on narrow links

**The problem.** A [refill over a narrow link never ended](../bugs/a-refill-over-a-narrow-link-never-ended.md), and stopped other kernels' calls.
The simulator's links had no bandwidth, so no run could see it.

## The simulator's narrow links

`SimulatedNetwork.narrow` has all that some hosts send to one share a bandwidth. Connections take turns of 10 ms, as TCP's roughly do, and each one's packets
queue in order. A part of each queue is hidden from its sender, as a socket's buffer is. The seed chooses 0.5 to 2 MB a second, and a hidden part of 128 KB to 4 MB.

A first form had parts of 32 KiB and links an eighth as wide. It showed the collapse too, but the node's own thresholds were not scaled, so it also showed troubles that no real node has.

## The rules

| Rule | Why |
|---|---|
| Snapshots have a connection of their own. Round a cut, they keep to that lane through the third node. | Commits no longer wait behind them. It is the lane of the fifth copies, so no packet changed, and 0.6.0 takes them there too. |
| A copy has in flight what its receiver took in the last half second, and a little more (`Pace`). | The queue in a link is then about half a second, however many copies share it. The same goes for a follower that catches up from the log. |
| When the connection closes, the sender goes on from the first part that was not taken. | That is the only way in which TCP loses a part. |
| Otherwise a part is sent again if a later one overtakes it, or after a wait in which nothing is seen queueing. The wait is twice what parts have lately taken, from 0.2 to 16 s, and doubles at each use. | A receiver can drop a part too. |
| A report that repeats the count at which a second copy was due is its echo. It causes no third copy. | Each needless copy used to cause the next. |
| Neither end gives up a snapshot while its parts are queueing and the other end is heard. | It used to start again from its first row. |
| A log's packets of 64 KiB or more get no [second copies](second-copies.md). | A catching-up follower's queue looked like loss, and the copies doubled its traffic. |

## What was tried

These are simulated. Six kernels of 6 MiB refill one node, or six nodes grow to six replicas, while every kernel gets three calls a second.

| Step | Bytes sent for each byte of rows | Longest call |
|---|---|---|
| As in 0.6.0, in the first form | No refill ended in twice its least time | Over 60 s while growing |
| Own connection and backoff, in the first form | 1.06 to 1.75 | 18 s while growing, since catching up from the log was not paced, and diverted parts shared the logs' connection |
| Those two cured, at real sizes | Up to 2.0, of which half were second copies of the log | 0.7 s |
| No second copies of large packets | 1.0 to 1.3. But 1.6 at 0.5 MB a second behind a buffer of 4 MB, where twelve windows took longer than the longest wait. | 0.7 s |
| Snapshots paced too, and a first wait of 0.5 s | 1.0 to 1.1, and 1.4 in that case | 0.7 s |
| A wait that follows the parts' times | 1.0 to 1.07, and 1.19 in that case | 0.7 s |

A fixed first wait of a second was too slow for the tests that lose 5% of packets. With only a timer, a reset connection cost eight waits in turn, and one refill of 18 s took 54. So the transport now says when it has lost parts.

**Rejected.** Sending a part only while the connection is drained cannot see the megabytes in a socket's buffer, and on a wide link it would send two parts a round trip.
A limit on the number of snapshots for each link needs a queue of its own, and does nothing for the log.

## Every place in the log that tries again

| What | How it backs off |
|---|---|
| A snapshot's parts | As above |
| A whole snapshot | After 30 s with no progress and no queue. A receiver whose last write has not ended begins no other. It also starts again when the leader changes. |
| Entries | Only from where the follower says that its log ends |
| Elections | `Patience` doubles the timeouts, and an election waits for its own syncs. |
| A handover for a slow disk | [Only to a far quicker disk](../bugs/slow-disks-passed-the-lead-round-for-ever.md), and at most every five seconds |
| Opening a disk that failed | Twice a second, and only once a probe has been synced |

**Cost.** A snapshot reaches its full window after three round trips.

**On real processes,** 168 MiB crossed a link of 40 Mbit/s in 46 s, with 173 MiB sent. Growing to six over links of 16 Mbit/s took 46 s, and the longest call 3 s. The machine was overloaded by other work.
