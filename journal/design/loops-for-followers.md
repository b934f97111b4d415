# Where a dense hop waits, and loops for followers

**Problem.** Under `spread` with running ahead, a dense `far` chain took 140 ms more than the least possible at the median, and 360 more at p99. On 30 four-core machines with one kernel each, the one loop ran for 70 to 94% of the time
beside a machine that was 45% idle. After a region's loss, survivors led several kernels on that loop. Nobody had measured the parts of a hop.

## The method

A trial build recorded every seal, append, sync, release and packet of all nodes on one clock, and matched packets by their hashes. Settings took turns every four seconds, and half of the timed chains were `near`. The load is
`bench chain --load peak --spread --run-ahead --keyed --nodes 15 --scale 20 --vats-per-node 1000 --rate 60`, on one quiet 32-core virtual machine with one disk. **Chains' times are milliseconds over the least possible,** which is 160 for `near` and 520 for `far`.
The aims for p99 are 70 and 100. Each row has about 350 to 500 chains of each shape from one run, so a median is good to about 10 ms, and a p99 is only its few worst chains. The trial's own records cost a little in every row.

## A hop

| Milliseconds | Median | Mean | p99 |
|---|---|---|---|
| From one seal to the next | 10.2 | 10.2 | 16 |
| **From a packet's arrival to the next seal** | 4.8 | **5.0** | 12 |
| Within a region: from the seal's end to the neighbour's kernel | 1.0 | 1.2 | 3 |
| The seal | 0.9 | 1.0 | 3 |
| **Between regions: from the seal until the follower has stored the batch,** less the 40 ms | 3.8 | **5.3** | 40 |
| Of that, the entry's way to the follower's log | 1.4 | 1.7 | 7 |
| A sync | 0.9 | 1.5 | 10 |
| A finished sync waits for its loop | 0.3 | 0.5 | 3 |
| The follower waits for its neighbours' notices | 0 | 1.6 | 25 |
| From the follower to the receiving kernel | 0.8 | 1.0 | 4 |

The wait for notices fell to 0.4 ms once batches became final by their stored causes. The loop was busy for 610 ms a second: 320 in turns, 100 in seals, 98 reading sockets and 46 writing them.
Some node paused for 20 ms, and at most 37, about 1.8 times a second. Links' windows blocked nothing, and hardly a turn waited for the time to be confirmed. A peer's gap made 4% of packets miss a seal.

So no single wait is large. Half a batch is the largest, and a commit costs the loop about 1 ms and the node 1.9.

## What was tried

Processor time is a node's, in milliseconds a second. Each group is one run, and the last two are of a later build, whose `near` was slower.

| | `near` p50, p90, p99 | `far` | Processor time | Between seals |
|---|---|---|---|---|
| One loop | 112, 154, 195 | 163, 221, 267 | 780 | 10.2 |
| Steps and naps of 0.5 ms, and no sync gap | 103, 140, 212 | 142, 207, 313 | 815 | 9.9 |
| The same, with a fixed tick | 84, 551, 1,303 | 134, 561, 1,203 | 898 | 6.9 |
| And all sockets and TLS on another thread | 83, 175, 447 | 127, 270, 489 | 1,064 | 6.9 |
| *Another run:* three loops, by the kernel's number | 89, 142, 202 | 119, 166, 272 | 1,045 | 7.9 |
| With the short steps, the fixed tick and the thread for sockets | 75, 215, 514 | 102, 388, 1,072 | 1,271 | 6.9 |
| *Another run:* three loops, and generational Shenandoah | 144, 2,147, 2,717 | 181, 2,011, 2,337 | 1,101 | 11.1 |
| *Another run:* one loop | 149, 187, 230 | 147, 182, 223 | 740 | 9.7 |
| No confirming of the time, and no gaps between packets | 148, 180, 200 | 144, 182, 217 | 754 | 10.2 |
| The same, with steps of 0.5 ms | 138, 181, 728 | 135, 171, 252 | 741 | 9.8 |
| And naps of 0.5 ms | 120, 460, 1,056 | 123, 175, 721 | 791 | 9.1 |
| In place of those, released packets and notices wait 3 ms to share a write | 135, 181, 271 | 164, 209, 259 | 736 | 9.2 |
| *Another run:* **three loops, by the kernel's region** | **94, 152, 238** | **130, 190, 310** | 1,009 | 7.4 |

- **Loops for followers take 17 to 55 ms off the medians, for a third more processor time.** No gain in p99 is shown. They are kept, for machines that have the cores.
- Sharing writes took a node from 2,000 writes a second to 1,400, and saved no processor time that shows. So one write to each peer on a tick is not worth its wait here.
- A thread for sockets costs more than it relieves, [as on two cores](relieving-the-loop.md#why-a-thread-for-sockets-failed).
- Shenandoah ended the pauses, but made turns an eighth dearer, and loops then fell behind.
- Whatever makes the median quicker by taking the loop's slack makes [the tail](#the-tail) longer.

## The rule

With `separate_followers`, a node has three sets of loops, one for each region's kernels. A kernel has the same loop on every node, so entries and notices need no hand-off. Only a released packet crosses to another loop, at its destination.
A survivor leads a lost region's kernel on the loop that followed it, with no move. It is the default under `spread` from four cores.

| Option | Verdict |
|---|---|
| More `threads`, dealt by the kernel's number | A node's three replicas share one loop whenever a region's count of kernels is a multiple of the loops. Neighbours' packets also arrive on the wrong loop. |
| One loop for all followers | A replica would have to change loops when it comes to lead, and a lost region's kernels would share one. |
| **A set of loops for each region** | Chosen. It changes no packet, and nodes with and without it work together, as nodes with different `threads` do. |

It triples a node's connections. The balancer still sees only one set, and charges followers to it. **It has not run on separate machines,** where packets cost more and the loops no longer share writes.

`SeparateFollowersTest` has a commit that waits behind other kernels' turns only without it. A third of the random runs under `spread` have it, and a third of `vatline sim ahead`.

## A spare loop for a second leader

With one kernel a node, the balancer's only cure for a starved machine is to give a healthy one a second kernel. Both then had the same loop, which ran 96% of the time beside idle cores, and [chains took 10 s](../measurements/where-the-time-goes.md#thirty-machines-after-the-changes).

So a node with three sets has one more loop. A kernel that it is given to lead takes its usual loop if no leader has that, then the spare one, and then the freest of its set. The choice is made when the replica arrives, since a replica never changes loops.
Such a kernel's packets cross between loops, as they do between nodes with different `threads`.

| Option | Verdict |
|---|---|
| Two loops in each set, by the kernel's number | Half of all second leaders would still share a loop, and every node would have twice the connections. |
| A second leader takes a followers' loop | It needs no thread. But those followers would wait behind turns, and a lost region's kernel would land beside it. |
| **One spare loop** | Chosen. It costs an idle thread, and in a cluster that opens its connections ahead, a third more of those. |

In `StarvedLeaderTest`, a drain leaves one node with two kernels that each need 60% of a loop. Calls took 6.7 s without the spare loop and were still slowing, and take under 450 ms with it.
A kernel that returns to a node which has not restarted since it left keeps the loop that it had.

### Six replicas

The spare loop at first went only to a kernel that the map has a node lead. With six replicas, a leader's first successor is the follower in its own region, whose usual loop is that of its node's own leader.
On 30 machines, such a follower took over from a machine that was cut off. Its node's log shows both kernels leading on one thread, which was 96% busy, and the kernel fell 45 s behind.

So that follower now takes the spare loop, or the freest of its set, when its replica opens. The node's leaders choose first and keep their usual loops. The follower's packets cross between loops, but a commit waits for the other regions anyway.

| Simulated, slowest call between two kernels of a region | Usual loop | Spare loop |
|---|---|---|
| Each kernel needs 60% of a loop: before a leader is killed | 99 ms | 99 ms |
| In the first 3 s after that | 2,432 ms | 785 ms |
| In the next 9 s | 5,578 ms, and still slowing | 257 ms |
| Light load, 6 and 36 nodes, three seeds, running ahead or not: around the kill | 686 to 770 ms | 691 to 766 ms |

The cost of those hand-offs on real machines is not measured. When the spare loop is taken too, such a follower [takes a followers' loop](../bugs/two-leaders-shared-a-thread.md).

## The tail

About twice a minute, some chains took 0.6 to 2 s too long while every stage of a commit was as usual. I suspected the confirming of the time, and then links' windows. The counts ruled out both.
In each of the eight worst seconds, **one kernel had work waiting for 0.7 to 1.5 s without a break,** and spent 410 to 530 ms a second in turns, where its usual was about 330. All eight came under trial settings, most of them with shorter steps or no gaps.
**Why that kernel fell behind was not found,** as [before](relieving-the-loop.md#what-is-left).

Two things in the code would make such a spell worse. Both come from reading it.

- A loop with no slack is busy for exactly as long as its batch lasts. So its [batches stretch](stretched-batches.md) by only 2% each, and take half a second to double. Meanwhile each seal writes the backlog as rows.
- Vats get equal shares, so a backlog gathers at the most popular ones, and that is where chains start.

**A wrong guess.** I took the cause for a slow core, and the cure for stretching a batch in full as soon as its kernel is behind. A trial slowed one loop by 70% for 1.2 s in each spell of four seconds. These are one run's worst chains of each spell.

| A kernel that is behind seals after | Worst chains, ms over the least |
|---|---|
| The usual limit, about 11 ms | 379, 249, 268, 241, 223, 213 |
| Twice that | 294, 211, 223, 307, 217, 237, 1,145 |
| Four times | 360, 216, 223, 266, 450, 198, 718 |

The cure gains nothing, and was not kept. So slow a core also makes no such tail by itself, and the host was quiet when the long one came. That points to the kernel's own work. The next step is a profile of only those steps that follow 200 ms of backlog.

## What stands in the way

A `near` chain has eleven waits for a seal, and the aim leaves it 70 ms at p99. That needs batches about 4 ms apart and no pause of 20 ms. At 5 ms apart, with loops for followers and Shenandoah, the leader's loop was busy for 83% of the time, a node took 1.5 cores,
and `near` had 76 and 327. Turns alone take a third of the loop, and a commit 1 ms. So the aims for time and for processor time both need cheaper turns and seals, and no arrangement of threads or writes that was tried gives either. Wide nodes were not worked on.

The trial's code is in `0c5d8971c`.

## Second reading

A model that had not written it read how groups are given their loops, and found no way for two loops to get one group. It did not audit all the state that loops share.
Three runs of `vatline chaos --spread --run-ahead` on nine nodes with three loops each had kills, pauses, cuts and loss: 88,245 calls, 23 faults and no violation. The machine was far overloaded, so their times mean nothing.
