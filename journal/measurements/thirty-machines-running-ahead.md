# The safe configuration on thirty machines

## The questions

On one 32-core machine, the nodes share a disk whose syncs take 1 to 5 ms under load, and the host makes its virtual cores wait. Shorter batches only made chains slower there. One machine also carries only half the peak, with five kernels in a region. So it cannot answer these:

1. What are the p99s of the whole peak under `spread`, running ahead and keyed, on 30 four-core machines, for 69739fe7, this build and a bare relay?
2. With a disk for each node, where do the slowest chains wait?
3. What do six replicas cost there?
4. What do a lost machine and a lost region cost at the peak, with no undo rows?

## The method

Thirty virtual machines of four cores stood in three regions, 80 ms apart by round trip. Three more each ran one generator of
`bench chain --load peak --scale 20 --vats-per-node 1000 --keyed --warm-up 45 --seconds 30 --run`. Nodes had `run_ahead`, three replicas and `-Xmx6g`. Each figure is one run, with 1,800 chains.
The network goes through a tunnel that uses a quarter of a core on each machine.

## The first cluster had too little of its cores

The bare relay had a `far` median of 499 to 538 ms on its 30 machines, and a p99 of 568 to 620. It needs a quarter of a core. Under the peak, the hosts took up to 1.9 of a machine's four cores for other guests, and over half a core from 15 machines.
I took that for the whole cause of these times.

| `far` | p50, ms | p99 | Cores a node | Packets a call | Bytes a call | Wrong answers |
|---|---|---|---|---|---|---|
| 69739fe7, two kernels a node | 2,959 | 5,537 | 1.36 | 1.46 | 1,893 | 0 |
| 19a9e485, two kernels a node | 3,447 | 4,861 | 1.26 | 1.43 | 969 | 0 |
| 19a9e485, one kernel a node | 2,231 | 11,744 | 0.89 | 0.54 | 754 | 0 |

It did show these.

- **A second kernel on each node costs 40% more processor time,** and 2.6 times the packets. The default of two for four cores may be wrong for this load.
- **One machine's loss restarted its whole region.** When one lost power, its kernel had a new leader after about 1.4 s. Within the next second, the region's nine other kernels each began a new term, presumably to take back batches.
- **The balancer adds to the trouble.** In three minutes it ordered 38 moves of followers and 16 of leaders. One rule moved a leader off a slow machine, and another moved one onto it to even the counts.
- **A lost region's kernels all went to one other region.** With one kernel a node, the region's other nine machines were killed 15 s later, and all had new leaders within a second or so. Two survivors then led three kernels each on their one loop, beside idle cores, while the third region took none.
  The cluster served, but fell behind for good. Chains timed out, and the run was ended before its check of the answers. New leaders should be dealt over both regions, and a node should use its idle cores for them.

## The second cluster was the same

Eight of its machines lost over a fifth of their time, and the worst 40%. The relay had a `far` median of 527 ms and a p99 of 758. 22cb606f had 3,287 and 4,317, with 1.34 cores a node and every answer right.

Two such results raise another question, for a third cluster: **is it the stolen time, or running ahead, or the balancer?**

## The third cluster: it is running ahead

Both runs are of 22cb606f, with the balancer on, 40 s of warm-up and 1,200 chains. Every answer was right. Stolen time is one sample of ten seconds.

| `far` | p50, ms | p99 | Cores a node | Packets a call | Machines that lost a fifth of their time; the worst |
|---|---|---|---|---|---|
| Without running ahead | **756** | **972** | 1.14 | 0.93 | Four; 30% |
| With it | **2,702** | **11,589** | 1.22 | 1.35 | Two; 45% |

**On uneven machines, running ahead made the median 3.6 times as long.** My first guess, that stolen time alone explained the earlier clusters, was wrong. 0.5.0 was as slow on the first cluster, so the final marks are not the cause.

The likely cause is the one that [the simulator showed](running-ahead-at-scale.md). With 20 kernels in a region, every batch soon depends on every kernel, and so every hop waits for the region's slowest machine. Without running ahead, a chain waits only for the machines on its path.
The rules that stop a kernel from running ahead look at its disk and its backlog, and evidently miss a machine that is short of processor time. That was not traced. `run_ahead_packets_total` would show it.

That guess was only a small part of it: [word of finality fell behind without bound](../design/stored-causes.md).

So running ahead could not become the default then. These were not run: `near`, six replicas, the balancer off, and 69739fe7 or the relay on this cluster.
