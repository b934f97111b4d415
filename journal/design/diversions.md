# Going round a cut

**Problem.** With two regions cut from each other, 70 to 78% of three-party calls waited for the heal, under either placement, though the third region reached both.

| Where to relay | |
|---|---|
| In the kernel, over links | Durable, but a commit more for each packet, and no help to a log. |
| In routes, as funnels do | Only for links. |
| **Under every send to a node** | Chosen. Links, logs, the map and operators' requests all get it. |

**When.** Silence alone would divert the traffic of a node that is only slow, and add to its load. So a silent node gets two echoes, and a diversion opens only if the indirect
one is answered and the direct one still is not a tick later. A node that gets diverted data answers the same way, which covers a cut in one direction.

**A wrong first version** let that rule reopen a diversion that had just ended, for as long as the other end still used its own. Calls took up to 989 ms at the heal under `spread`. A way that has just
answered directly is now left alone for two seconds.

## Measured

In the simulator: nine nodes, 12 vats, 200 calls a second, in which one vat calls a payee and then passes it to a payer. The cut lasts 16 s. Each figure is the range of three seeds, for calls sent from 5 to 11 s into it.

| Cut | Calls counted | Placement | Waited for the heal, before | After |
|---|---|---|---|---|
| Two regions from each other | All | Either | 70 to 78% | None |
| One from a neighbour, and 2 s later from the other | Between the other two | `region` | 59 to 63% | None |
| The same, 0.3 s later | Between the other two | `region` | 19 to 40% | 19 to 40%, [until escrow](#cuts-that-come-close-together) |
| Either of those | Between the other two | `spread` | None | None |

When two regions are cut, the slowest call takes 1.5 s under `region` and 1.7 s under `spread`. After that the slowest takes 326 ms under `region`, against 165 with no cut.

## Any cut, and few dials

Only the third region was tried, so a node that reached only its own held chains for 77 s, and two neighbours that lost each other held them until the heal. And each
unanswered echo dialled one more node, whose own dial of the dead one started another search: 573 dials a node when 1,002 restarted within 30 s.

| Which nodes to try | |
|---|---|
| Two fixed ones in each region | Not built. In a cut between two regions of 200 nodes they would carry everything, and a region's way round would end with them. |
| Hand over the lead of a node that is cut | Not built. Neither of two neighbours knows which is at fault, and it is no help with one replica. |
| **One in each end's region and one in a third, among the open connections** | Chosen. At most two nodes of a region are dialled. Connections stayed at 28 a node, so idle ones are still not closed. |

What else it took, each found by a run:

- A search starts only for what a call may wait for. With the clocks' routine questions counted too, the restart made 36 dials a node, against 23.
- A new leader is announced through diversions too. Without that, one call took 4.1 s when the lead went back to the node that was cut.
- A follower that releases a packet now awaits a sign of life from its neighbour. It used to notice a cut after 7 s, or in one direction after 14 to 25 s.

A log takes no diversion within a region, since it commits with its third replica.

| Cut, on nine nodes | Slowest simulated call of nine seeds, `region` / `spread` | `bench fault` at scale 0.2, worst over floor |
|---|---|---|
| One reaches only its own region | 1.1 / 2.0 s | 1.4 / 2.2 s |
| Two neighbours lose each other | 1.1 / 2.3 s | 1.2 / 2.4 s |
| The same, in one direction | 1.5 / 2.4 s | |

The real runs are single ones, on four crowded cores. Under `spread`, a later build gave 2.4 s for the first row and 2.1 for the second.

Among 1,002 simulated nodes, the staggered restart now makes 21 dials a node. Cutting off the region of the map's leader for 30 s makes 18, where 600 nodes made 500.
That is 18 among 150 nodes too, so it does not grow. The aim was five, and each part of the rest buys something:

| Dials a node, among 150 | For | Without them |
|---|---|---|
| 8.1 | Looking for a way round the cut, and passing such echoes on | Calls would wait for the heal where a way exists. |
| 5.1 | The keepers, mostly again after an attempt got no answer | The heal would be found later. |
| 3.6 | Asking other nodes for a newer map | A revocation would spread more slowly. |

**Costs.** More echoes wait in a cut region's connections. In `sim cut --nodes 120 --slowness 1.25`, the first second after the heal had 220,000 packets against 164,000, and two seeds recovered in 29 and 19 s against
28 and 28. A starved node can also answer the wrong echo first: 18 overloaded nodes on four cores opened 266 needless diversions in 150 s, nearly all before the load began. The old code's were not counted.

## Cuts that come close together

In those 0.3 s Ann calls an account in the first neighbour, and passes it to Bob in the second. Bob's calls must follow hers, and hers exists only in the region that is now cut off.
The share depends on how few references are in use. With 90 vats, at most one of about 360 calls waited.

| Option | |
|---|---|
| Notice the cut sooner | An acknowledgment may take 400 ms, and any limit only moves the gap that fails. |
| Send a copy of Ann's frame through Bob's region, with each such reference | Two more packets for each, and the kernel must say which frames a reference follows. |
| **Leave copies in escrow in the third region** | Chosen. A packet for one region takes along the last 400 ms of small packets for the other, in the same write. Its receiver drops them if it still hears their region 1.5 s later, and otherwise passes them on. |

`EscrowTest`'s load, in three seeds: calls between the other two regions that were sent 3 to 5 s after the second cut, and had no answer a second later.

| Between the cuts | Without escrow, of about 115 | With it |
|---|---|---|
| 0.05 s | 2, 0, 0 | None |
| 0.3 s | 28, 13, 40 | None |
| 0.8 s | 52, 34, 52 | None |
| 1.2 s | 48, 0, 41 | None |
| None, 1.5 or 2 s | None | None |

The first version failed at 0.8 and 1.2 s. Each region took the copies that the other passed on as a sign that their sender could still be heard.

Its questions also buried a crowded node that had stalled, which `FunnelsTest` found. A region is now asked once until it answers, and a crowded node leaves no copies.

Nine real nodes at peak, three alternating pairs: 0.45, 0.44 and 0.45 cores a node against 0.48, 0.43 and 0.42, and 1,440 bytes a call against 1,330. `far` had p99s of 530, 502 and 512 ms against 544, 505 and 500.

**What still waits.** No copy is made of a packet over 2 KiB, past 256 KiB a second from one loop, on a crowded node, or of a frame that its link has not sent yet. Nor does one get out if its node sends nothing to the
third region in time, as when the reference leaves through a neighbour. And a call on a promise that only the lost region can resolve must wait. `spread` has none of these.
