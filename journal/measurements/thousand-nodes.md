# A thousand simulated nodes

**Question.** Does one node's memory, idle traffic or share of the directory grow with the cluster faster than its links do?

**Method.** `ScaleTest -Dnodes=N`: three regions, three replicas, one kernel and thirty vats a node. Clients create the vats.
Each vat looks up five random others, keeps them and calls them once, and every count is checked. A node's heap is what the
test's heap gives back when the nodes are killed, so it leaves out the disks. This is the simulator: there is no TLS, socket
buffer or RocksDB in these figures, and no load at the peak rate. Each cell is the mean over the nodes, and then the most.

| Nodes | 30 | 102 | 300 | 1,002 |
|---|---|---|---|---|
| Vats | 900 | 3,060 | 9,000 | 30,060 |
| Connections when fresh | 82, 97 | 12, 113 | 11, 326 | 10, 1,068 |
| Connections after the calls | 82, 97 | 153, 181 | 254, 441 | 335, 1,230 |
| Idle packets a second, after the calls | 25.8, 47 | 25.6, 71 | 25.6, 137 | 25.5, 371 |
| Idle bytes a second | 196, 331 | 191, 404 | 203, 602 | 210, 1,313 |
| Idle syncs a second | 0 | 0 | 0 | 0 |
| Directory turns | 420, 570 | 420, 678 | 420, 643 | 420, 678 |
| Heap, KiB (mean) | 1,059 | 1,267 | 1,479 | 1,653 |
| Seconds that the run took | 4 | 12 | 36 | 102 |

**Answer.** The mean node's idle traffic is flat, and is the same before and after it has opened hundreds of links: an idle
link costs no packet. The directory's load is flat, and its busiest kernel does 1.6 times the mean. Memory grows with
connections, by about 2.3 KiB for each between 30 and 1,002 nodes.

A later run of 1,002 nodes, after changes to links and logs, gave the same idle packets and directory turns, 323 connections after the calls, and a heap of 1,165 KiB.

**What does grow.** The leading keeper of the cluster's charter hears a check-in from every node every three seconds. At 1,002
nodes it has 1,068 connections and sends 370 packets a second, fourteen times the mean. That is in proportion to its links,
but it is nearly one more peak load of packets on one node, so look there first if one machine sets the tail at scale.
Connections are not closed when idle, so under random traffic each node tends toward two for every other node. Clusters of up
to 32 nodes open all theirs at the start, which is why the first column is high.

**A wrong guess.** The first runs showed the busiest directory kernel growing, from 820 turns at 30 nodes to 1,108 at 1,002.
That was not a hot shard. A client's requests pass through its own kernel on their way to the directory, and the test's clients
had hashed onto the same kernels. The table gives each client a kernel and leaves those turns out.

**Not measured here.** Founders share one parsed charter in the simulator, so a node's own copy of the map is missing from the
heap figure.

## Control traffic before the fourth release

These are counts among 1,002 idle simulated nodes, at b6096cf1.

| Event | Measured | Aim | |
|---|---|---|---|
| A new token | The map's leader sends 305 bytes a node. | 1,000 | Met |
| All restart within 30 s | 21.2 dials a node | 30 | Met |
| The region of the map's leader is cut off for 30 s | 18.0 dials a node | 5 | **Missed.** [Each part of them buys something](../design/diversions.md#any-cut-and-few-dials), so none was removed. |
| [A zone](../design/zones.md#measured-again-before-the-fourth-release) returns, and another goes dark | No version of the map, and all kernels serve | 20 versions | Met |

## Other sizes, on real nodes

The same build ran once for each row, on six cores that other work shared. So the times are rough.

| Case | Measured | Aim | |
|---|---|---|---|
| Of 12 nodes, one reaches only its own region; two neighbours lose each other | The worst call took 1.9 s; 1.6 s. | 10 s | Met |
| 30 million promises | `why` took 2.6 s, and `promises` 1.7 s, without `--exact`. A backup was not done in 75 s. | 5 s for the first two | Met |
| A million vats | `vats` took 2.1 s, `vats list` and `cycles` 17 s each, and `export` 24 s. | 5 s for the first, 30 for the rest | Met |
| A POST's key | 84 bytes | 100 | Met |
| Draining one of 12 nodes, among 30,000 vats | 35 s | None | |
| A keyed call | 2.5 times a plain one's processor time | 2 | **Missed** |
| 10,000 sessions follow a new leader | The worst call took 31 s. | 5 s | **Missed** |
| Exporting 2 GiB | 73 s, or 28 MiB/s | 40 MiB/s | **Missed** |
| Nine kinds of [second failure](../design/second-failures.md) among 36 nodes | 13 of 18 kernels waited for an override. Every answer was then right. | No override | **Missed** |
