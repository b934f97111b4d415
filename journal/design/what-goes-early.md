# What goes early

**The problem.** On [495 two-core machines](../measurements/release-on-machines.md#495-machines-of-two-cores), [running ahead](running-ahead.md) took `far` from 757 and 1,187 ms to 1,147 and 33,702.
One replaced leader had also made [all 162 other kernels of its region start over](starting-over.md#a-leader-that-is-replaced-while-it-lives).

## The method

Simulated two-core nodes each led one kernel, with 504 calls a second of the peak's mix, and accounts drawn by Zipf's law over 30,000. A tenth of the machines lost 30 to 60% of their time, in spells of 8 ms on average, and the rest 8%.
Neighbours were 1 ms apart, syncs took 0.5 to 3 ms, and nothing was balanced. Chains were keyed. Each cell is **one seed's** median and p99 in ms, of 75 to 360 chains.
600 nodes did not fit in the 4.6 GB that each run had, so the largest runs have 300. There the most popular account's kernel gets about five times the usual turns.

## Why it was slow

| 300 nodes. The popular kernel's machine loses 30%. | `far` | `near` | `mixed`, over its floor | Cores a node | Cores of the popular one | Packets and kB a second |
|---|---|---|---|---|---|---|
| No running ahead | 627, 773 | 990, 1,091 | 458, 745 | 0.35 | 0.62 | 2,604 and 518 |
| Every packet goes early | 692, 900 | 287, 434 | 251, 461 | 0.50 | **0.95** | 3,679 and 1,039 |
| **With the three rules** | 630, 715 | 347, 544 | 271, 507 | 0.38 | 0.66 | 2,890 and 557 |

- **A popular kernel paid most.** Every call to it, every answer and every acknowledgment went early, each with a list of the whole region and with notices in three regions. So the kernel with the least slack got half as much work again.
  That fits the p99 of 34 s, which was one such kernel's backlog. But the simulator did not show that collapse in two timed seconds, even when that machine lost half of its time.
- **Every batch depended on every kernel,** so each hop out of a region waited for its slowest follower, and any lost batch was everybody's.
- **A packet left before its batch was synced.** If its leader then stalled, the followers could not tell that the batch was stored, and its receivers waited for that leader or for an election.

## The rules

1. **A busy kernel sends early only in the middle of a chain.** It is busy if it has had frames for four neighbours within 100 ms. A packet is in mid-chain if it has a pipeline's next step, a forwarded call, or a tail call that follows another.
   A link takes frames in order, so such a packet takes along those that wait before it.
2. **An early packet waits until its batch is handed on:** the entries and the briefings have left for both followers. That follows the leader's sync, and with six replicas its neighbour's. The wait overlaps the [head start](head-starts.md).
   It is left out under `sync_gap`, where each hop would pay a gap.
3. **Work that depends on 32 kernels goes no further** until it is final. That bounds the lists, and the length of the path along which a lost batch spreads. It never acts in a smaller region.

No row or packet changes, so none waits for a cluster version.

## Why it is safe

The second and third rules, and most of the first, only delay a packet or leave it to its commit. What is new is a packet of batch *m* that goes early under the number of a later batch *n*.

- The waiting packets belong to one term's leader and end with it, so *m* and *n* are of one term. A term's final batches come before its dead ones. So if *n* is final, *m* is, and the receiver needs more than it must and never less.
- The list of causes is that of all the leader's undecided batches, so it covers *m*'s. Batch *n* is recorded as early, and goes under the flag, like any other.
- A backup needs the stamp on every packet that was made after its sender's cut. The stamp is read at *n*'s seal, which is after *m*'s, just as it is read later for a packet that waits for its commit. A stamp on an older packet only makes the receiver cut sooner.
- Second copies and the escrow copy the packet with its label, so whoever sends it again sends it as part of *n*. Packets that a follower releases are for other regions, and are never taken along.
- A packet that was taken along is not sent again at its commit. If it is lost, its link sends the frames again, as for any loss.

## What each gains by itself

| 30 nodes | `far` | `near` | Cores a node | With spells three times as long: `far` | `near` |
|---|---|---|---|---|---|
| No running ahead | 629, 729 | 992, 1,126 | 0.34 | 697, 896 | 1,062, 1,282 |
| Every packet goes early | 652, 746 | 273, 377 | 0.42 | 768, 1,019 | 414, 621 |
| The first rule | 642, 751 | 266, 416 | 0.37 | 737, 1,051 | 401, 608 |
| **The first two** | 636, 755 | 284, 413 | 0.37 | 730, 951 | 403, 654 |
| Those, with no head start | | | | 750, 1,017 | 351, 569 |

The second rule costs a hop its sync, about 2 ms. Its gain is in `StalledSenderTest`: a neighbour answers within 400 ms, where it waited for the election. Head starts still pay, and stay.

The third rule was tried with smaller limits, so that smaller clusters would show it. A lost machine was not timed with the limit of 32. In the benchmark a chain's hop within a region always goes to the next kernel, which flatters it. So it was also run with those links drawn at random.

| | No limit | With one |
|---|---|---|
| 90 nodes, limit 16, and a machine is destroyed: new terms | 30 | 19 |
| The same: the median of `far` and `near` in the next half second | 2,425 and 2,025 | 2,171 and 403 |
| 120 nodes, limit 24: `near` | Not run. On 30 nodes it is 284, 413. | 344, 507 |
| The same with random links | Not run. On 30 nodes they change nothing. | **673, 959**, against 990 with no running ahead |

So a large region whose chains wander everywhere keeps under half of its gain. We chose that over a whole region that starts over: with the limit, running ahead tends toward not running ahead, and `far` stays level with that.

On real processes, with 15 dense nodes on one quiet machine, three alternate runs of `near` had 294 and 501, 267 and 321, 279 and 330 before, and 282 and 368, 307 and 373, 272 and 344 after.
Packets fell from 0.38 a call to 0.29, and processor time did not change. Setting up and draining took 10 s longer, probably since their single calls now wait.

On 30 four-core machines, of which a tenth lost half their time, single runs had 1,001 and 3,924 for `far`, against 892 and 2,181 with no running ahead on a nearby commit. `near` had 932 and 8,527.
There, a hop within a region took 4 to 25 ms between the quickest pairs of machines, and 40 to 115 between many others. Leads changed often, and no kernel started over. An earlier cluster had given `far` 1,253 against 839, and `near` 714, without these rules.
**So running ahead has not earned the default on rough machines.**

## Do the runs notice?

One run in eight of `vatline sim ahead` now has five kernels in a region and enough calls to make them busy. With every rule, 12,000 runs from seed 86100001 had no violation, and 45% had a void. That is short of the 100,000 that such a change should have.

| Changed | Result |
|---|---|
| A packet that takes others along goes as final, with them | 11 of 40 busy runs fail. |
| Only those that it takes along go as final | None of 40, probably since the early packet behind them gives the receiver the same need. |
| Nothing is taken along | `BusyRegionTest` fails: a chain takes 636 ms, where it must take under 240. |
| Each of the three rules is removed | `BusyRegionTest`, `StalledSenderTest` and `ManyCausesTest` fail, in that order. |

## Not built

| Option | Why not |
|---|---|
| A chain's first hop goes early too | It was tried on 30 nodes, with no gain. Those hops go to the popular accounts, from everywhere. |
| A limit on the causes that are not yet stored | A kernel that is stuck on a lost batch has only that one, so the limit would not stop the spread. |
| A limit on a cause's age | News that a batch is stored travels no faster than the work that depends on it, so old causes are usual. |
| A leader drains its early packets before it is replaced | The second rule covers that, and a stall too. |
| Fixed groups of kernels that run ahead only among themselves | It helps only if vats are placed by those groups. |

## What is left

- **A busy kernel's single calls and answers wait for their commits,** as with no running ahead. A vat that awaits each answer before its next call gains nothing there.
- **A machine that is lost with packets still on their way,** or is cut off from both followers, loses early batches. The simulator's loss of power always does that. In a region of up to 32 kernels, all may then start over, which took 2.3 to 2.9 s.
  In a larger one the limit bounds the depth, and not the breadth.
