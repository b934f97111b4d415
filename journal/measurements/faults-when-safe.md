# Faults under the safe configuration

**The problem.** `bench fault` met its aims under `region`. Under `spread` with running ahead, most faults had never been timed.

## On real processes

Nine nodes of 5aeaba94 ran on ten or eleven cores of a quiet machine, beside two other such runs. They kept about seven of those cores busy.

    ./vatline bench fault FAULT --replicas 3|6 --spread --run-ahead --keyed --warm-up 45 --seconds 15 --node-option=-XX:ActiveProcessorCount=2

Each figure is one run's `worst_over_floor_ms` less 180, which is the usual p99 of three replicas. Six had 250 to 335 before the fault, so this counts their steady cost against them. All 18 runs are here, and every answer was right.

| Fault | Three replicas | Six | Aim | When the nodes return: three, and six |
|---|---|---|---|---|
| `kill` | **1,477, 1,919, 1,576** | **1,244, 1,394** | 750 | 784 to 832, and 945 to 1,020 |
| `pause` | **2,361, 2,606** | **2,708, 2,340** | 750 | 579 to 661, and 579 to 662 |
| `slow-disk` | 565 | 666 | 750 | 57, and 88 |
| `restart-all` | **1,371** | **1,763** | 750 | |
| `region` | 1,173, 1,507 | 1,515, 1,603 | 2,000 | 1,466 to 1,730, and 1,984 to 2,664 |
| `two` | | 1,976 | 2,000 | 1,803 |

A region's return cost more than its loss. Its three new processes compile their code on the same cores as the rest, which is the likely cause, but that was not shown.

`bench fault power`, `bench fault zone` and `bench recover cut` have no figure from a quiet machine here. On six cores of a shared one, at `--scale 0.3`, the busiest kernel served 8.3 s after a power cut, and the worst chain was **23 s** late, against an aim of 10.
Eight new processes were compiling their code on those six cores. How much of the miss that explains was not measured.

### The release's build

bdaca74d ran in the same way with six replicas, on another such machine and with new seeds. All 15 runs are here, and every answer was right. \* marks a run on a disturbed host.

| Fault | Less 180, in ms | Aim | Elections | The lead moved after, s | When the nodes return, less 180 |
|---|---|---|---|---|---|
| `kill` | **1,204, 1,225** | 750 | 1, 1 | 0.6, 0.8 | 796, 704 |
| `pause` | **2,198, 2,285** | 750 | 1, 1 | 1.6, 1.6 | 550, 649 |
| `region` | 1,052, 1,118 | 2,000 | 4, 3 | 0.8, 0.6 | 2,284, 1,696 |
| `two` | **2,405**\*, 1,927, **2,156** | 2,000 | 3, 3, 3 | 0.8, 0.6, 0.6 | 1,918, 1,845, 1,905 |
| `power`, with `--seconds 20` | **15,485**\*, **15,112, 15,017** | 10,000 | 12, 11, 12 | 6.8, 6.2, 7.2 | 1,629, 1,272, 1,364 |

So two machines miss their aim in two runs of three, where the single run above met it. A power cut's 15 s include the start of eight JVMs on eleven cores. The lead had moved after 6 to 7 s, and where the other 8 go was not traced.

`bench recover cut --scale 1 --patience 40`, with the same options, had usual times 3.9\*, 3.7 and 4.1 s after the heal, against an aim of 15. Its worst chains took 2,708\*, 2,566 and 2,710 ms.

`bench fault zone` ran alone on 7d63a7b4, with six replicas and 18 nodes. Its worst chains were 2,186, 2,294\* and 2,359 ms over the floor, which is 2.0 to 2.2 s later than usual, against an aim of 2. The leads moved after 1.6 to 1.8 s, and no kernel stopped.

### Where the worst figure goes

A simulated cluster of the same shape, with keyed chains and no processor time, gave a silent leader 1,570 to 1,830 ms, and a killed one 760 to 1,020. Its packets show where that goes. This is one run with six replicas.

| Ms | For a silent leader |
|---|---|
| 825 | Raft's timeout. A killed leader's connections close, and it takes 20. The leader's neighbour knew after 266, but the other regions' voters wait out their own timeouts. |
| 325 | The poll, the vote, a probe of the followers' logs, and the first commit: four round trips |
| 140 | The kernel's word to the map is sent again, since the same node led the map. |
| 80 | The map commits that word, and the kernel serves. |
| 350 | The chain that waited is still slower than usual, for the reason below. |

Real processes add 620 to 990 ms to that. About 290 of it shows as slower chains for as long as the machine is down, beyond what the simulator has. The run with three elections, in which the region started over, was 370 later than the run with one.

| Tried in the simulator, on twelve runs | Gain in the worst chain | Verdict |
|---|---|---|
| A new leader's probe carries its first entry, which saves a round trip | -58 to 137 ms, and 51 on average | Not kept. It changes every election for a thirtieth of the figure. |
| The map's replicas keep a kernel's word until they have a leader | 100 ms in two runs, and none in ten | Not kept. It helps only when one fault takes both leaders. |

**No timer can reach 750 ms on nine nodes.** A killed leader is noticed at once, and still costs 1,244 or more. With 30 simulated nodes a kill cost 420 to 600 ms, and with 90 it cost 330 to 790, so larger clusters come near the aim.
A silent leader still cost 1,270 to 1,570 ms with 30. Only an earlier verdict can mend that, and [lookouts](#lookouts) showed its price.

### With a machine down

These are medians of far chains, in ms, before a kill and while the machine stays dead.

| | Three replicas | Six |
|---|---|---|
| Nine real nodes | 587 to 594, then 809 to 860 | 662 to 678, then 968 to 1,004 |
| Nine simulated nodes, three seeds | 530, then 693 to 776 | 532, then 771 to 813 |
| 30 simulated nodes, three seeds | 530, then 609 | 533, then 612 |
| 90 simulated nodes, two seeds | 530, then 531 | 533, then 534 and 612 |

Six miss the aim of being as quick as three, by about 160 ms on nine real nodes. Half of that is their cost with no fault.
The rest is arithmetic. The dead machine's region and one other hold only three copies, so a hop between them must fetch its fourth from the third region, and takes 80 ms in place of 40.
On nine nodes the dead machine has a replica of two kernels in three, so ten hops lose 267 ms on average, and the simulator lost 239 to 281.
No route is shorter, so only rebuilding the replicas ends it.

## Simulated first

These are simulated, with no processor time and no keys: 12 nodes, 40 ten-hop chains a second between regions, and 40 short ones within one. Each figure is one seed's worst chain, in milliseconds later than the usual p99.
The victim leads a kernel in another region than the caller's. They are from before starting over was made cheaper.

| Fault | Three replicas | Six | Aim |
|---|---|---|---|
| A leader is killed | 586, 573, 671 | **949, 788, 824** | 750 |
| It goes silent | **2,050, 1,576, 1,972** | **1,675, 1,675, 1,799** | 750 |
| The same, with lookouts (taken out) | **1,499, 930** | **949, 1,074** | 750 |
| Its disk takes 300 ms to sync | 604, 451, 501 | 555, 454, 513 | 750 |
| Three nodes restart in turn | **783**, 693, 710 | **1,037, 977, 1,000** | 750 |
| A region is destroyed | 1,677, 1,586, 1,686 | 1,847, **2,392, 2,246** | 2,000 |
| A leader and its neighbour are destroyed | | 1,752, **2,158, 2,779** | 2,000 |
| The same, with lookouts (taken out) | | 1,605, **2,160** | 2,000 |
| The usual median, and then with one machine down | 482, and 530 to 565 | 506, and 682 to 706 | Equal |

## Where a silent leader's two seconds went

| Until, in ms | |
|---|---|
| 990 | Raft's own timeout. The [quick check](../design/noticing-silence.md) asked only nodes of the follower's region. |
| 1,190 | The poll and the vote |
| 1,310 | The new leader's first commit |
| 1,390 | It tells the map what it took back, and serves. |
| 1,670 | Its region's other kernels hear that a batch is dead, and win new terms. |
| 1,830 | They tell the map too, and serve. |
| 2,050 | Links send again, and the chain takes its remaining hops. |

## Lookouts

These were built, and [taken out again](#second-reading). The commit "Have a distant leader's neighbour check its silence" has them.

| Option | Verdict |
|---|---|
| Ping the leader across regions | Rejected on paper. A lost packet is silence for 280 ms, so at 1% loss a large cluster would depose a sound leader every few seconds. |
| With six replicas, believe the neighbour's poll | It does nothing for three. |
| **Ask the next node in the leader's region to check it** | Tried. That check crosses no region, so a lost packet between regions can only delay the verdict. |

A follower asks only when a packet is overdue, and acts only if it has still heard nothing. An election needs most followers to do so. The lookout waits as long as it would for its own leader, which grows with the stalls that it has seen.
It costs each node about three more idle connections. If the lookout is lost too, as with a region, Raft's timeout remains.

The price is that a first stall of between about 0.4 and 1 s now costs an election.

## What stands in the way

After the verdict, a failover crosses regions about ten times: twice each for the poll, the vote and the map, and three times for the first commit. A region that ran a dead batch then does most of that again.
So 750 ms needs fewer rounds, and no timer is left to shorten. The map could be told during the first commit, and a region could start over without new terms.

With six replicas and a machine down, a hop that had used it must fetch its fourth copy from the third region. That is 40 ms more, and no route avoids it until the replica is rebuilt.

## Second reading

An independent reading, by a model, timed what a stall costs. Twelve simulated nodes ran ahead under 100 chains a second, and one leader's process was paused once. Each cell has three seeds' worst chains, in ms later than the worst calm one.

| Stall, ms | With lookouts | Without |
|---|---|---|
| 300 | 133, 206, 338 | The same |
| 450 | **1,089, 1,276, 1,392** | 283, 353, 486 |
| 600 | 696, 826, 865 | 512, 529, 644 |
| 800 | 767, 833, 904 | 712, 745, 845 |
| For good | 813, 1,060, 948 | 1,356, 1,626, 1,599 |

With lookouts every stall from 450 ms cost an election, and a second change to hand the lead back. Without, none under a second did. So one stall of 450 ms lost more than one dead machine gained.

Stalls are far commoner. In three runs on 30 and 495 shared machines, of a few minutes each, no machine died. Only the map and groups in mid-move had a follower that could check its leader, and yet six living nodes were judged silent, one for 800 ms. Lookouts would have watched every leader.

A longer patience would keep only a tenth or two of the gain, and a silent leader missed its aim of 750 ms either way. So the lookouts were taken out, with their test. `DeputiesTest` now demands that a stall of 600 ms costs no election.
