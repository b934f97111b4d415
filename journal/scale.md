# From 9 processes to 102 machines

**Aim.** At the peak load for each node, far chains have a p99 within 1.15 times their floor: 506 ms. It was missed at 30 machines and
at 102, so 600 were not tried. [Performance](../docs/performance.md#separate-machines) has the table.

**What held.** Nothing broke as the cluster grew. From 30 nodes to 102, p50 went from 514 ms to 517, and a node's CPU and memory stayed
where they were. Every answer was right. A machine destroyed at peak cost the worst of 3,000 chains 1,261 ms.

## Where 75 ms goes

**The network's share is 44 ms.** A bare connection between two machines of one region took 2.35 ms, and a sync of an overwritten block
0.8 ms (1.44 ms when the file grows, which the log avoids). A commit needs one of each, and a chain from a client has twelve commits.
The client's own round trip and the eleven long hops add 6 ms more. With no other load the chain's p50 was 495 ms and its p99 510, so
the aim was out of reach on these machines before any load was added.

**Packets and syncs.** For 420 calls a second, a node made 431 commits, 910 syncs and 1,890 packets a second. Its machine was two thirds
busy, and 0.4 of a core of that was the tunnel. The kernel and the programs together were a quarter of the node's own CPU.

**The tail.** Each row is one run on 30 machines, 45 to 70 s after the load began.

| Collector and options | p50 | p99 | Worst |
|---|---|---|---|
| G1, the default | 514 | 625 | 787 |
| Generational Shenandoah, `-Xms512m` | 501 | 557 | 588 |
| The same with `-Xms256m` and huge pages | 499 | 664 | 780 |
| The same without huge pages, over 50 s | 501 | 588 | 643 |
| And with the compiler and collector at low priority | 504 | 567 | 629 |

G1 paused for 17 to 50 ms, and Shenandoah for 1 ms at most. The guess was that this would be the whole tail, and it was not. With a
timer around every task of the loop, nearly all of the slow ones (12 to 32 ms) had used under 3 ms of CPU: the thread was waiting for
a core. They came with the optimizing compiler, which still took a sixth of a core after 90 s, with each concurrent collection, and with
each checkpoint. The first checkpoint takes about a second, and later ones 0.3 s.

Shenandoah was not made the default. Its gain is within the spread of these single runs, and a node then grew to 0.9 to 1.3 GiB
instead of 350 MiB.

**Found on the way.** Every timer that fired scanned 65 keys of the alarms' table. The earliest alarms are now kept in memory.

## Not tried

- Writing checkpoints on a thread of low priority, and in smaller pieces.
- Acknowledging quiet links after seconds instead of 100 ms. That would save about one packet a call, but the node uses those
  acknowledgments to notice a silent leader.
- Letting the follower that completes a majority release the batch's packets, which would save half a round trip a hop.
