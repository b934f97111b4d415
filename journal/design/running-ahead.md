# Running ahead within a region

**The problem.** With [replicas in three regions](regions.md), a hop between regions waits for no commit, but a hop within one waited 80 ms. Ten such hops
had a p99 of 1,015 ms on separate machines, against an aim of 160. A trial for timing only (dd200de) reached 157, and was unsafe at any change of leader.

So a leader now sends to its neighbours **early**, before its batch commits. The receiver's batch **needs** the sender's, and is **final** once it is stored and its needs
are final. The followers in each other region tell each other of that, so finality arrives there 40 ms after the work, just when the chain's last packet does.
The difficulty is the batch that is stored, and whose need never will be.

## Taking a stored batch back

| Option | |
|---|---|
| A void entry in the log, which cancels a stretch | The first plan. Followers could apply and checkpoint only what is final, and checkpoints and snapshots would have to keep every cancelled stretch. It touches the files' format, recovery and the rejoin check. |
| Followers leave a batch out until its needs are final | The leader's own copy must count toward the majority, or each hop pays a trip between the followers. A restarted leader must then learn its last batches' fates before it may vote, and two such leaders can wait for each other. |
| Each batch lists all that it depends on, however indirectly | Fates would need no chain of questions. But within 80 ms a batch depends on its whole region, so every replica must hear of every batch there. |
| **The batch carries a row that says how to undo it** | Chosen. The log, its files, checkpoints and snapshots are unchanged, and taking back is an ordinary batch. It doubles the bytes between regions. |

The first three were rejected on paper. From version 6 [the first has replaced the last](final-marks.md). Two more choices kept the rest small.

- **A kernel never goes back while it runs.** One that learns of a dead need stops, and its replica stands for the next term. Every new leader learns the fates of the
  batches that were left open, undoes the dead ones, and only then opens its kernel. So taking back is a change of leader, which links, routes, clients and backups already
  survive. And "final up to here" is safe to say of a term, since no term has a hole. It costs an election, about 160 ms.
- **An early packet is uncertain as a whole**, acknowledgments included. So the ordering protocol knows nothing of this, but that it may not preview such a packet.

At version 5, a batch that deletes large rows would need as much to undo it. Past 512 KiB, it stays out of the log until its needs are final, and for [a moment](running-ahead-under-load.md) the kernel takes only final packets.

**Retired kernels** were overlooked at first. A new leader could find a batch that needed one, and waited for ever for an answer: about three in 1,000 runs with moves. Now a kernel that is retiring sends nothing early,
and it needs a final answer from every other kernel to finish. So a need on a kernel that was gone counted as final, at every replica.

That was unsafe, as seed 60055031 showed. A need can also be dead, and its batch undone, before the retirement ends. A follower that had heard nothing from the new leader still held that batch's
packets, and released them once its map showed the kernel gone. The receiver took frames that their sender had taken back, and the sender then refused to serve. Now only a new leader may count
such a need as final, after a majority has confirmed it. A serving leader that waits for a gone kernel stands again, and a follower waits for its leader's word.

## When it stops by itself

A leader sends early only while both followers keep up, its log is not strained, losses are not frequent, no replica's syncs average over 10 ms, and its own oldest batch
is no more than 50 ms later than usual. The last two stopped it for a second, and were [later loosened](running-ahead-that-pays.md). The rule for disks came from the simulator: without it, one slow disk raised the median of `far` from 546 to 781 ms.

## Measured

The same build with it on and off. Real figures are `bench chain --spread --load peak` on six nodes and eight cores of a busy machine, 450 chains a run, and loss is injected.

| Real processes: median, p99 in ms | `far`, off | `far`, on | `near`, off | `near`, on |
|---|---|---|---|---|
| Quiet | 470, 747; 467, 508; 466, 512 | 479, 522; 481, 552; 477, 517 | 838, 906 | 96, 117 |
| 0.01% loss | 472, 507 | 479, 517 | | 98, 128 |
| 1% loss, where it stops by itself | 503, 593 | 506, 576 | | 862, 906 |

With real TCP and 1% real loss, `far` was 517 and 565, and 509 and 574. With no loss it was 499 and 567, against 477 and 574 under `region`.

Nine nodes filled the eight cores. There `near` was 94 and 118, and `far` 500 and 649, against 464 and 509 before.

| Cost of a call, quiet, three pairs | Off | On |
|---|---|---|
| Cores a node | 0.47, 0.51, 0.56 | 0.55, 0.60, 0.62 |
| Packets | 4.4 | 6.7 |
| Bytes | 1,400 | 2,740 |

At `--scale 8` the same machine was too crowded to compare: `far` had p99s of 6,281 and 2,040 ms with it off, and 3,129 and 611 with it on.

In the simulator, twelve kernels each make 120 to 200 calls a second to the others, and a fault comes to a node in the region of `near`. With a fault, the figures are for the seven seconds after it, and the ranges are of three seeds.

| Simulated | `far`, off | `far`, on | `near`, off | `near`, on |
|---|---|---|---|---|
| Quiet: median, p99 | 451, 454 | 451, 454 | 810, 814 | 85, 88 |
| One disk syncs in 20 to 40 ms | 546, 744 | 547, 723 | 854, 881 | 288, 311 |
| One node stops for 100 ms each second | 451, 549 | 452, 548 | 811, 902 | 161, 874 |
| A node is killed: worst | 1,083 to 1,117 | 972 to 1,095 | 1,305 to 1,411 | 1,200 to 1,306 |
| A machine is destroyed: worst | 1,918 to 2,002 | **2,261 to 2,407** | 2,240 to 2,337 | 2,216 to **2,573** |
| A region is destroyed: worst | 2,022 to 2,080 | 1,893 to 1,921 | 2,315 to 2,333 | 2,178 to 2,270 |

So it is kept. It was on by default until it had to [wait for the map](running-ahead-and-the-map.md). A hop within a region saves 80 ms, and a hop between regions loses about one, since it waits for the slowest of several followers. It costs a sixth more
CPU, and a destroyed machine costs its neighbours one more election.

### On 30 separate machines

These are single runs at 44927156, with two cores a machine and `--scale 1`. A third of the machines were replaced between on and off.

| Median, p99 in ms | Off | On |
|---|---|---|
| `far` | 513, 583 | **572, 705** |
| `near` | 883, 1,015 on an earlier cluster | 167, **731** |
| Packets and bytes a call | 5.7 and 2,640 | 8.2 and 5,540 |

So with ten kernels in a region it costs `far` five times what it did with two, and `near`'s tail is that of the moments when it has stopped itself or waits for a slow follower. Those were not told apart. It stayed on then, because a hop
within a region saves about 70 ms and one between regions loses 6. A network whose hops nearly all cross regions should turn it off.

`chaos` ran there for four minutes, with 124,294 calls, 241 moves and no violation. The worst chain over its floor was 1.9 s when a region was cut off, 2.6 s when one lost power and came back, 1.6 s when two were cut from each other,
1.7 s when one was paused, and 2.0 s when one was destroyed. A further node then lost power and restarted, which cost 8.4 s and needed no operator.

## Do the runs notice?

The usual runs have few neighbours, and so many faults that a leader seldom runs ahead: in 400 of them, eight of fifteen removals went unnoticed. So `sim --gathered` puts the vats in one
region, and aims faults at early packets and rollbacks. Every run also checks from the packets that no batch is called final if it, or one that it needs, is called dead.

| Removed | Gathered runs until one failed |
|---|---|
| A leader waits for needs | 8 |
| A follower waits for needs | 3 |
| A follower waits for the batch before | 199 |
| A follower holds a packet until it is final | 3 |
| So does the leader, when it takes the packet back | 108 |
| A notice names its term | 1 |
| A dead need ends the term | 3 |
| A new leader waits for fates | 22 |
| It calls no undecided batch final | 9 |
| It undoes the dead batches | 3 |
| It records that they are dead | 9 |
| A batch is sealed first if its writes were not noted | 397 |
| Batches after one with needs can be undone too | 1 |
| A batch that is too large to undo waits | 3 |
| An early packet is not previewed | 111 |
| A backup leaves out the rows for undoing | 50 |
| An early packet has the backup's stamp | **None of 265**, since few runs finish a backup. It has a named test. |
| A packet of a new term waits while an old term's batch is needed | **None of 1,500** |
| What a kernel throws is not reported until its needs are final | **None of 1,500** |

The last two keep a kernel that will be undone anyway from mixing two histories, and from reporting that as a bug. No run has shown that an answer depends on them.

With every rule, 20,000 seeds of `sim --spread` and 3,000 of `sim --gathered` had no violation. Two of the first failed until a count in the harness allowed for a session that was still closing.
`chaos --spread` made 128,684 calls through 27 faults with no violation. On a crowded machine, one damaged log and two full disks cost a chain 2.9 to 3.9 s, against at most 1.7 s in a run with it off. The first was a slow
election, and the others were not traced. Thirteen more such faults on a quieter machine cost at most 1.2 s.

## Left

- **Trouble spreads.** If a leader is lost with batches that only its neighbours saw, they wait for its successor, and soon their whole region does. If that kernel loses a second
  replica in the same second, they wait until one is back. `status` names the kernel that they wait for.
- **An abandoned kernel's last batches count as final**, since nobody can say, and they may have been acted on. They are undone only if [a survivor's batch that caused them is dead](../bugs/effect-outlived-its-cause.md).
  They are also undone if [a later leader of that kernel told the map](../bugs/taken-back-batch-of-an-abandoned-kernel.md) that it had taken them back. An override that loses commits can undo what neighbours had made final.
- A program's log can show lines from a turn that was undone, as it can after any change of leader.
- With [hundreds of kernels in a region](../measurements/running-ahead-at-scale.md), any node's pause holds up every hop into it.
- [Later rules](what-goes-early.md) send fewer packets early, and bound how far trouble spreads.
