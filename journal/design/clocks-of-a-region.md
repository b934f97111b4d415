# A region whose clocks are all wrong

**Problem.** [A whole region could confirm its own time](clocks-of-many-sleepers.md), because a region that is cut off must go on. So a region that slept for two days gave a stale `now()`, and one that restarted by fast clocks believed them.
Under `spread` that reason does not hold: a region that is cut off commits nothing. One study found that other regions depose the sleepers there. A review then crashed one far follower first, so that nobody could be elected, and the time was two days stale again.

| Option | Verdict |
|---|---|
| A lease: a leader's time holds while its followers have lately answered | Rejected. The sleeper's lease sleeps with it. |
| The batch's commit confirms its time | Rejected. A refused batch is already in the leader's log, and commits later. |
| Another region confirms every turn that uses time | Always right, for one round trip: a call that reads `now()` took 80 to 100 simulated ms. It is the setting `other_regions_confirm_time`, and off, since under `region` it also stops such turns in a region that is cut off. |
| **Under `spread`, another region confirms after any sign of sleep, and at a start** | Chosen as the default. A healthy cluster pays nothing. |

**Rules.** A node's *far fellows* are the nodes of other regions that it shares a group with, under `spread`. It commits nothing without one, so asking for one other region's answer stops nothing that could have gone on.

- Under `spread`, a node starts by its region's clocks only if a node of another region agrees and none disagrees, or if they are most of the cluster's.
- It suspects a sleep when a far fellow asks for a vote, when a log's connection to one ends, and when it begins to lead. Until a node of another region has answered a later question, its region alone confirms nothing. It asks at once, so the answer often comes before a turn needs it.
- A wall clock that jumps ahead, and a packet from a later time, were signs already.
- With the setting, a neighbour's packet no longer vouches for the time. Its mark dies out after eight hops, which a larger region of sleepers could pass within one round trip.

No packet or row changed, so the rules hold on each node from its upgrade.

**Wrong guesses.**

- Closed connections were to be the main sign. But a paused machine's TCP may still acknowledge, and peers then close only after a minute, so all four simulated sleeps stayed stale. Requests for votes come within a second.
- Every lost connection was to count. A dead node's failed dials would then have made a region ask afar every second. A fellow now counts once, until it answers again.
- A node that suspects a sleep was to vouch for nobody. After a cut every region suspects one, and none could then clear another.
- Three tests of whole histories passed with their rule removed, since the signs overlap. Those tests now watch for the question itself.

## What no node can tell apart

| What the nodes see | One history | The other |
|---|---|---|
| A client of the east calls `now()`. The east's nodes agree, and nothing has come from elsewhere in the last 40 ms. | Nothing has happened, and the call is owed an answer with no extra crossing. | The whole east, or the nine machines that were asked, slept for two days with their clocks. |
| Under `region`, the east starts, its clocks agree, and no other region answers. | It was off for two days and is cut off, so its timers must fire. | It was off for a minute, and its clocks share a wrong source. |
| A cluster's only node starts, and its clock is two days on. | It was off for two days. | Its clock is wrong. |
| Most clocks jump by two days together. | They were behind, and have been set. | They have been set wrongly. |

The setting ends the first, at its price. The [failure model](../../docs/concepts/failure-model.md) has all four.

## Changed tests

| Was, as an expected failure | Is, in `RegionClocksTest` |
|---|---|
| `ClocksTest.norDoesItIfItIsCutOff` (since renamed or removed) | The same restart under `spread` fires no timer, and the region does not take its own time. Under `region` it is the second history above. |
| `ClocksTest.aWholeRegionThatSleptGivesItsOwnClientTheTrueTime` (since renamed or removed), `RegionClocksTest.nineSleepers*` | The same faults and demands pass with the setting. Without it, the sleep is reported and misleads no other region. |
| `RegionClocksTest.theOnlyNode*` | The node's time does not go back, and `status` reports it once the clock is set. |

A quarter of the random runs that disturb clocks now have nine nodes. Half of those with three regions have the setting, and end by suspending a whole region. In the midst of other faults that found nothing, since the sleepers always got a sign first. `WrongClockTest` removes the setting's rule, and demands that they notice.

The random runs excuse the time of a cluster whose only node has had a wrong clock. They judged that when the clock went wrong. In one run of `--abandon --moves`, the last other node was removed while it was wrong, and the node then took it. They now also judge it when the clock is set right. They also overlooked the faults that follow an `abandon`, as in seed 82000063, where the last node restarted by a clock that was 36 minutes ahead.

## Second reading

This is an independent reading, by a model.

- **A node with no replica broke the rule for starts.** It has no far fellows, so it started by its region's fast clocks, and its neighbours then took its agreed time. A node that is new or drained is such a node. The rule now holds for every node under `spread` (`RegionClocksTest.aNodeWithNoReplica*`).
- **Waits.** Under `spread` no kernel has a majority in one region, so a node that can commit can also reach a far fellow. One wait is new: a region is down, the second restarts with clocks that are ahead, and the third loses a connection. Its turns that use time wait until those clocks are set. That is right, since it sees the same if it has slept itself.
- **Cost.** A far follower that can send but hears nothing asks for votes again and again, and each request costs the next turn that uses time one crossing. A healthy cluster has no such follower.
- **The four cases: agreed.** In each, the nodes get the same packets in both histories. The first is a choice as well as a limit, since the setting ends it. The last also covers a region that has most of the nodes and starts by wrong clocks, and the failure model now says so.
- **The changed tests** are as strict where a promise remains. The random runs' excuse for a lone node is wider than it must be, since it then excuses the whole run, but it applies only if that node's clock was wrong while it was alone.
