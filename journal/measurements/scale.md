# From 9 processes to 600 machines

**Aim.** At the peak load for each node, far chains have a p99 within 506 ms, and near chains within 130. That holds on 30 machines and
on 102. The one run on 600 carried the whole peak with right answers, and missed both. [The first release's figures](first-release-figures.md#separate-machines)
have the table. The bottlenecks follow in the order that they were met.

## Slow machines: where 75 ms went

The first clusters, of 30 and 102 machines, had a far p50 of 514 and 517 ms and a p99 of 625 and 639.

**The network's share was 44 ms.** A bare connection between two machines of one region took 2.35 ms, and a sync of an overwritten block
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

## The same code on quicker machines

A later cluster of 30 had round trips of 1.0 ms and syncs of 0.27 ms, and the unchanged code gave a p50 of 459 and a p99 of 478. So the
first miss was the machines'. Clusters that were started an hour apart differed again, by up to twice in the CPU of one call, so only
rows from one cluster are compared below. Each is one run.

## Collectors again, at four times the peak

On 30 machines, 1,680 calls a second a node. Young pauses were 21 ms every 3 s, and each machine was about 60% busy.

| | p50 | p99 | Worst |
|---|---|---|---|
| G1 | 469 | 521 | 596 |
| G1, promoting at the second collection | 471 | 514 | 572 |
| G1, pause goal 8 ms and huge pages | 473 | 539 | 1,307 |
| ZGC | 471 | 627 | 698 |
| ZGC, a fixed heap of 600 MiB, touched at the start | 473 | 524 | 549 |
| Generational Shenandoah | 475 | 592 | 736 |
| Shenandoah | 474 | 559 | 1,464 |

Left to size themselves, the concurrent collectors grew to 2 GiB, and a virtual machine pays for each page that it first touches. With
that removed, ZGC had no pauses and the same p99 as G1, which ends the guess that pauses are the tail. Early promotion was kept.
Two other changes reduced what a collection copies: the log no longer keeps payloads that have been sent and applied, and small writes
wait in [packed lists](throughput.md). Neither moved p99 by more than its noise.

Keeping one commit under way at a time, on every kernel, cut commits to 0.36 a call and gave 474 and 512. It adds about 4 ms to every
chain, so only [popular kernels](../design/funnels.md) do it.

## Collectors a third time, at the peak itself

At four times the peak, waiting for a core hides the pauses. At the peak it does not: a chain passes eleven leaders that are each paused 0.2% of the time,
which is more than one chain in a hundred. These are p99s on nine two-core machines, at `ccd6fdf`, with fresh nodes for each run and the collectors in turn. The near
chains ran beside the far ones.

| | Far | Near | Far, at twice the peak |
|---|---|---|---|
| G1, the default | 490, 498, 488 | 132, 132, 129 | 506, 515, 516 |
| G1, a fixed heap of 1 GiB, touched at the start | 492 | 128 | 502 |
| ZGC, the same heap | 487, 485, 477 | 119, 122, 122 | 488, 496, 504 |

So pauses are about 10 ms of the tail after all. ZGC needs a heap that is fixed and touched, which an idle node's 150 MiB forbids as a default. The page on
[three regions](../../docs/operate/install.md) sets it, beside the heap's size.

## The benchmark disturbed itself

To count calls, each generator reads all of its desks at the start and at the end of the measurement: 10,000 calls at once among 600 nodes, through the kernel that
its timed chains also use. The first also asks every node for its costs. Half a second of that is more than 1% of a 20 s run. The readings now come
a few seconds before the first timed chain, and after the last has ended. The rows for 30, 102 and 600 machines were measured before this change.

## Every replica checkpointed in the same second

On 102 machines at three times the peak, p99 was 750 ms. A log of slow events showed 164 of the 306 replicas ending a checkpoint within
two seconds, with 6,748 commits of over 10 ms against the usual 200. An even load fills every log at the same pace. The three replicas of
a kernel were always together, so no follower could stand in for a busy one. Each checkpoint now comes at a random 60 to 100% of its
limit. The next cluster, at the same load and also with funnels, had a p99 of 542, and its slow chains no longer came in bursts.

## Bare acknowledgments

Among 600 nodes a link carries a packet every second or two, so an acknowledgment that waits 100 ms nearly always goes alone, and TCP
acknowledges it in turn. One for less than 8 KiB now waits 400 ms. That is the most that still lets a sender ask for a new leader before
the election ends, and the failover tests kept their limits. At 102 nodes, packets for each call went from 4.6 to 4.2.

## 600 machines

All 600 were serving within 20 s of being started. Creating 30,000 vats took 11 s, and linking them 15 s, with every handshake. The mean
node used 0.29 of a core, against 0.27 among 102. What did not scale was the machine with the most popular account, which set the p99, and
did not recover from a region being cut off. That led to [funnels](../design/funnels.md), which were measured on 102 machines with that one node's
load. **They have not been run on 600.**

The same node also led the map and answered the benchmark's requests for status, by the accident of being first. About half of the far
chains over 500 ms were in the two seconds after those requests. One generator now asks, where all three did.

## Not tried

- Writing checkpoints on a thread of low priority, and in smaller pieces.
- Letting the follower that completes a majority release the batch's packets, which would save half a round trip a hop.
- Sending a batch's packets before it commits. The next kernel could not log its own work until the first had committed, so the
  waits would still add up, unless logs could take back committed entries.
- Moving a popular vat, or its kernel's other vats.

## The whole peak on 30 machines, and on 516

One cluster of slow two-core machines, with default options. Its in-region round trip was 2 ms, a sync took 0.5 to 0.8 ms, and a node used 0.5 of a core at
the peak, where earlier clusters used 0.3. Each row is one run of far chains.

| Build | Scale | p50 | p99 | Commits a call | Packets a call |
|---|---|---|---|---|---|
| e54712f, with ZGC | 1 | 494 | 528 | 1.01 | 3.65 |
| 3b7aba9 | 1 | 488 | 540 | 1.02 | 3.62 |
| e54712f, with ZGC | 5 | 1,400 to 15,200 | Up to 31,000, and stopped before its check | | |
| 05f1dbf | 5 | 575 | 766 | 0.19 | 1.44 |
| 3b7aba9 | 10 | 680 | 1,248 | 0.042 | 0.78 |
| The same, with ZGC and huge pages | 10 | 687 | 1,417 | 0.041 | 0.78 |
| 9e104265 | 10 | 606 | 890 | 0.045 | 0.82 |
| 9e104265, for three minutes | 20 | 1,153 | 3,315 | 0.012 | 0.34 |

So the whole peak now fits, steadily and with every answer right, but not within its time. The collector is not the cause. At scale 10 the loop ran 55% of the time and waited for a
core 35%, the tunnel took 37% of a core, and system time equalled user time. Each batch is a write to nearly each of 29 peers, and [a cadence](../design/cadence.md) cannot merge those without spending the chain's allowance.
The design to try next is fewer peers for a busy node: one write for each other region, which a neighbour there scatters with its own. [Fixed relays](../design/funnels.md#against-a-fixed-second-level) lost at the usual load,
where there is nothing to merge, and were not timed at this one.

Of 600 machines, 516 could be had, so each carried 1.16 times its share (6cce87ab). Far chains had 518 and 687 ms. With `balance = false` they had 509 and 633, and near chains 153 and 237. The busiest
node used 0.59 of a core with balancing and 0.66 without, so the hot node no longer stands out. But the map went through 114 versions in the two minutes of that run. Placement by load is
not still at this size, probably because the machines differ, and its moves may be the 54 ms between those two p99s. The bare relay was not run on these machines.

## Thirty machines again, after packed pages

Another cluster of two-core machines, with default options and syncs of 0.2 to 0.5 ms. A bare durable relay on it, at the peak's 42 chains a second a node, gave medians of 467 to 470 ms and p99s of 482 to 496.
Each row is one run of far chains, at 44927156 unless it says otherwise.

| Load | p50 | p99 | Cores a node | Commits a call | Packets a call |
|---|---|---|---|---|---|
| Scale 1 (3210b2f5) | 503 | 545 | 0.46 | 1.00 | 4.09 |
| Scale 10 | 541 | 694 | 0.57 | 0.069 | 1.10 |
| Scale 10, with each replica on its own loop | 731 | 1,156 | 0.65 | 0.036 | 0.74 |
| The whole peak, for five minutes | 851 | 2,304 | 0.83 | 0.015 | 0.41 |

The whole peak was steady: the median of each five seconds stayed between 770 and 1,060 ms. A call cost 98 µs and 18 kB there.

**The bottleneck is the one loop**, which ran for 64 to 72% of the time and waited for a core for 22 to 25%. So it is never idle, though a quarter of the machine is. Of a node's samples, turns were 34%, seals 13, the
log 12, Netty and TLS 6, taking packets in 5 and the sockets' system calls 5. The disk's thread had 10. The tunnel took another 27% of a core.

**Two other designs.**

- *Followers on other loops*, so that the second core is used and no follower's acknowledgment waits behind turns. It is the third row, and much worse: commits halved, so each took longer. With three loops, the
  disk's threads and the tunnel on two cores, the likely cause is more waiting for a core. That was not traced.
- *One write for each other region, scattered by a neighbour*, was dropped on paper. It cuts a batch's writes from 33 to 15 only if the neighbour holds the packets for its own next batch. At equal cost the period falls to 0.45
  of what it was, but a hop waits for half of it twice, and for one more trip. The profile above also puts writes at 3%, so the guess that they were the bottleneck was wrong at this load.

What remains is less work in turns and seals: one record for a promise and its continuation, and fewer copies of bytes.

At scale 10 (3210b2f5), the first region was cut off for 30 s. The median was usual about 8 s after the heal, and no chain that began after 13 s was slow. The kernels' terms rose by two and the map
changed twice, which fits two hand-overs by load, but the reasons were not read. At scale 1 the map did not change in the two minutes of its run.
