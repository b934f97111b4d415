# Going round a cut between two regions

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
| The same, 0.3 s later | Between the other two | `region` | 19 to 40% | **19 to 40%** |
| Either of those | Between the other two | `spread` | None | None |

When two regions are cut, the slowest call takes 1.5 s under `region` and 1.7 s under `spread`. After that the slowest takes 326 ms under `region`, against 165 with no cut.

## What cannot be avoided this way

In those 0.3 s Ann calls an account in the first neighbour, and passes it to Bob in the second. Bob's calls must follow hers, and hers exists only in the region that is now cut off.
Nobody can notice a cut that soon: an acknowledgment may take 400 ms. The share depends on how few references are in use. With 90 vats, at most one of about 360 calls waited.

The one remedy under `region` is to send a copy of Ann's frame along with the reference, always. That adds packets to every three-party call for the sake of a rare fault, so I did not build it.
`spread` does it in effect, since her kernel's log is already in Bob's region.
