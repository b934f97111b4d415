# Faults under the safe configuration

**The problem.** `bench fault` met its aims under `region`. Under `spread` with running ahead, most faults had never been timed.

These are simulated, with no processor time and no keys: 12 nodes, 40 ten-hop chains a second between regions, and 40 short ones within one. Each figure is one seed's worst chain, in milliseconds later than the usual p99.
The victim leads a kernel in another region than the caller's. They are from before starting over was made cheaper. No quiet machine was free for `bench fault`, so none of this is confirmed on real processes.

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
| 990 | Raft's own timeout. The [quick check](noticing-silence.md) asked only nodes of the follower's region. |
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
