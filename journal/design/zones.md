# Zones

The planner knew only regions. Among 600 simulated nodes, 6 kernels had two replicas in one zone at founding, 30 after six nodes had died and returned, and 185 after a zone had.
The next zone's outage stopped 47 of its region's 200 kernels.

Now a replica goes to a zone of its region that has the fewest of its group's others (`Zones`). The same history leaves 0 such kernels at each step, and all 600 serve through the outage.
The dark zone makes no version of the map. Its return first made 102, against 216 without zones: the first nodes to check in were given the replicas of the others,
which were still "dead", and gave them back one in each version. Their absence now counts from the first one's return, and each version takes a replica from all the fullest nodes.
Among 1,002 nodes the return now makes none, and all kernels serve through the next outage.

The other options were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Count only running nodes as places to go | A dark zone's replicas would be rebuilt in the other two, each of which could then stop kernels until all had moved back. |
| Never allow two replicas in a zone | A region with two zones could have no kernels, and no zone of three could be drained. |
| Leave founders' zones out of the fingerprint | Zones decide each group's first members, so nodes with different files would accept each other and disagree about those. A running cluster gets its zones by an amendment instead. |

## Five leads from reading the first version

| Lead | Reproduced | Outcome |
|---|---|---|
| Draining a zone's last node, or replacing it into another zone, gives one zone a majority. So can calling a move off. | Yes | The first two are refused. A move goes back to its own zone. Only where two moves overlapped and most newcomers may have wrong folders does the group go back to the earliest holders, whatever their zones: they have the data. It is parted again afterwards. |
| A dead node that is alone in its zone is never rebuilt. | From the code | Kept. Nothing tells it from a dark zone. Rebuilding would protect against a second lost disk meanwhile, but let one zone stop the kernel after the return. |
| The planner and its checker count nodes with no zone differently, and a zone cannot be removed. | Yes | A region has zones as a whole or not at all, which removed the state and its warning. `NAME=` takes zones away. |
| The local fault commands go by the founding plan's zones. | From the code | They read the newest map that a node has saved. |
| Evening leads and evening replicas may undo each other. | No, in 108 loaded histories | A newcomer now gets a follower's replica and the lead in one version, so there is no half-made move to undo. |

## Measured again before the fourth release

These are single runs of b6096cf1.

**1,002 simulated nodes: met.** No kernel had two replicas in one zone at any step, and all served at the end of each zone's outage. The first outage made two versions of the map, which moved its keeper out of the dark zone and no kernel.
The return made none, against an aim of 20.

**300 real nodes: missed.** They had 14 cores, of which other work took about four. All had been launched after six minutes. After seven the cluster was still not founded, and it was stopped.
By then 1,643 handshakes had timed out. Memory was ample. They were not tried on a quiet machine, where [600 once fitted 32 cores](../measurements/one-machine.md).

**153 real nodes passed** on the same cores, with no override or other repair. No size between was tried.

| `cluster up --nodes 153 --zones 3 --delay 40` | |
|---|---|
| Serving after | 129 s |
| Cores when idle, and under 20 far chains a second | 4.4 and 6.7 |
| Memory | 16 GiB |
| After `cluster kill us/b` ended 17 nodes | Every kernel had a leader at the first look, within 4 s. |
| Worst chain in the 90 s outage, on a floor of 440 ms | 853 ms |
| From starting the zone again until `status` was healthy | 14 s |
| Worst chain during that return | 3.4 s |
| Answers, of 3,600 chains | All right |

**A guess that did not hold.** While the 300 started, their control threads took up to a third of their processor time. On a crowded machine `StallWatch` keeps running its 2 ms timers, so I suspected that it had made starting dearer.
But 153 nodes without zones then served after 70 s with those timers off, and after 60 s with them on. The third release's were not serving after 85 s. The machine's other load varied too much for these to show any difference.
