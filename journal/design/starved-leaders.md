# A starved leader that falls behind

**Problem.** On [30 four-core machines](../measurements/where-the-time-goes.md#thirty-machines-after-the-changes) at the peak, a kernel's loop ran 62% of the time. A machine that lost 30 to 49% of its time kept its lead, and its backlog grew to 20 s.
Two rules left it there. A machine counted as slow only when its timers lost a third of the time. And a slow leader handed over only within its region, where a spread kernel of three replicas has no follower.
The balancer could copy the kernel to a neighbour, but only from about 41%, and after 6 to 10 s.

## The rule

A kernel is **behind** while its loop is busy for over 98% of each second. [A rest between heavy turns](../bugs/heavy-turns-never-counted-as-behind.md) counts as busy too, if work is waiting. The balancer uses the same measure. A spread one goes to another region, by the usual handover, when all of these hold.

| Condition | Why |
|---|---|
| The kernel is behind. | A hop through a leader in another region costs up to 80 ms more. Stalls alone cost less. |
| Its machine is slow. While a kernel is behind, it is enough that its loop has had no processor for a quarter of two seconds. | A kernel that is too busy for a healthy machine would be behind anywhere. Stalls that the node's own load causes do not count, so an overloaded cluster moves nothing. |
| The successor's machine is steady and [has half a core idle](../bugs/lead-went-to-a-worse-machine.md), the loop that it has there is under 40% busy, and its node leads a kernel, none of which has been behind or starved for 5 s. | Two kernels on one loop would both fall behind. A node that leads nothing is cold, and has not shown that it can. |

The lead comes back after five minutes, and no sooner than 10 s after timers last lost 15%. That time doubles, up to 32 times, if the kernel falls behind again within five minutes.
A successor that is itself starved and behind passes the lead to the third region, or else back. Otherwise it keeps the lead through its own stalls.
With six replicas the successor is the neighbour, if that is steady, and a lead that went abroad [comes back to it](../bugs/lead-returned-to-a-starved-machine.md) once it is.
The first version [missed two kinds of starvation](../bugs/starved-leaders-that-timers-missed.md).

No packet changes. A follower with no slack just calls itself usual where it would have said steady, [if its leader is in another region](../bugs/neighbour-no-longer-relieved.md). So that this does not disturb [the succession](dealing-out-leaders.md), a leader that stops now ranks its steady and usual followers alike.
The handover already [sends nothing early](starting-over.md#a-leader-that-is-replaced-while-it-lives) from the moment that it holds its batches, so no neighbour starts over.

## Why none of this affects safety

Fitness, slack, idle cores and the succession choose whether a leader hands over of its own accord, and to whom. The succession also orders who polls first, and a leader that is leaving waits for an heir that is cold. The choice is among voters that can lead.
The handover then holds new batches, waits until the successor has the whole log, and asks it to stand. The successor needs the votes of an ordinary election, in which no voter reads a fitness.
A stopping node does the same at any moment, with any such voter, so every choice that these rules can make was already a possible history. A wrong or stale figure costs time, and nothing else.
No commit is counted and no vote is granted by these figures, so they can only delay an election or a change of members. None of them is saved.
A second reader, a model, corrected those two sentences and agreed with the conclusion. It also found that the count of idle cores includes allowed cores that are not online, so such a machine never seems crowded.

After the rules for idle cores and for neighbours were added, fresh seeds passed: 17 starved runs, of which 15 had the handover, and 1,053 of the log's storms, of which 771 had six replicas. The storms do not vary fitness.

## The options

| Option | Verdict |
|---|---|
| Hand over on a backlog alone | One hog, or a benchmark with a closed loop, would send its kernel round the regions. |
| The age of the oldest mail | It needs a mark in each vat, and misses a backlog that waits in sockets and links. |
| An unbroken spell of steps that leave work undone | The first version. One step that empties the inboxes ends the spell, though the backlog may wait in links. |
| A lower limit for slowness, with no backlog | Light kernels on mildly starved machines would move for nothing. |
| A new kind of fitness for a node with no slack | It is a new form in a packet, for the same effect. |
| Five seconds of doubt after each request to take over | The rule that asks whether the successor has declined does that job with no timer. |

## Measured

In `StarvedLeaderTest`, one of six simulated kernels has calls for 68% of its loop, besides their packets, and its machine stops for 15 ms in every 50. The slowest call is about 100 ms before that.
Without the rule, calls took 3.5 s after half a minute, and were still slowing. With it the lead moves once, calls then take under 450 ms, and the lead returns when the stalls end. No other kernel gets a new term, with three replicas or six.
A first draft with 75% had a slowest call of 1.4 s around the handover, and 280 ms after it. Without the test of slack, both tests of an overloaded cluster move a lead.

## What is left

- **With no loops for followers,** as on two cores, busy nodes have no slack to offer, and a starved leader stays behind until the balancer moves it.
- The balancer cannot tell that a machine is slower than others that have never had work, since their speed is not known.
- A quiet successor cannot see a host that takes time only from busy machines, or a container's quota. It is found out once it leads, and passes the lead on.
- Where most machines are starved, few followers are steady, and most leads stay where they are.
- Rivals that make no timer late are found out only by giving the lead back. That happens less and less often, and at last every 320 s.
- A processor that is only slower, with no gaps, is left to the balancer.
- A follower of 0.5.0 calls itself steady whatever its slack.

## Second reading

A model that had not written it read the rule, and put it in random runs. In `StarvedRunsTest`, one kernel that runs ahead is kept busy while its machine stalls for 24 to 30% of the time. When its leader asks a successor to take over, one of the two is usually killed, paused or cut off, or loses power.
Other faults and the raise go on beside that. Every answer, every replica's rows and the neighbours' books are checked. The test fails if the rule does not fire.
All of 130 seeds passed, and 105 of them had the handover.

It also read every use of a group's loop, now that a group which a node does not hold has no fixed one. A replica is opened or deleted only on a loop that has been fixed, and any other loop finds no replica and refuses. So one group's work cannot run on two threads.
