# Working off a backlog

**The problem.** At its default load `bench recover` never regained usual times, and `cut --nodes 3 --scale 20` took 111 s. [The last attempt](backlogs-and-bystanders.md#not-done)
blamed the gate and paced objects. This time each kernel printed its turns, its time by kind of task, its loads and its queues every two seconds, and later each link's window and gaps.

The first such run showed that no fault was needed. A kernel fell from 32,000 calls a second to 1,000 in the moment that the load began, and stayed there.

## The causes

All figures are from nine nodes with three replicas and 512 MiB heaps, on eight cores of a machine that was busy with other work.

| Seen | Cause | Change |
|---|---|---|
| The load was too much with no fault | The capacity was measured with no unresolved promises. It was scale 55 to 60 without them, and about 30 with them. | They are added in steps until they match what is carried. |
| 4,000 operations started each second, and 1,000 calls ran | A due timer went ahead of its vat's mail. One that started 50 operations got a turn for each piece of mail. | It waits in the inbox. |
| Compaction took 62% of a node | Each checkpoint spans nearly all keys, so every few of them rewrote the whole database. | Runs are merged by size. It then took 12 to 19%. |
| 100,000 reads a second found nothing | Each frame looks up several rows that are seldom there. Once a table had outgrown its cache, each such look went to the store. | A table remembers what it has evicted. |
| 55,000 frames came in four seconds, on a budget of 16,000 | A small frame took 300 bytes of the budget on its way, and 1 KiB once it had come. | It takes the same on its way. |
| 30,000 calls behind paced objects | An object that owed three milliseconds queued all its calls a second time, and went on once in a round of the agenda. | A quarter of a second's debt is free, and a paced queue that moves counts as mail. There were then none. |
| 160,000 frames at one gate | Busy flows were split between their own queues and the shared one, which ran 60,000 frames ahead. | Nothing overtakes the shared queue, and a long one overtakes nothing. The gate then had about 3,000. |

Two more rules keep the gate short. Frames that can leave it count as waiting work, and a link that has more frames there than the others misses turns for grants. Without that, equal turns
leave the busiest link further and further behind, and the others' frames wait for it. These two were not taken out alone after the last cause was found.

## The size of the budget

| Work that may wait or be on its way | At the heal | Seconds to usual times, at scale 20 |
|---|---|---|
| 16,000 | Inboxes of 33,000, and 4,000 to 10,000 calls a second for the first ten seconds | About 35 |
| 5,500 | Inboxes under 2,000, and 9,000 to 17,000 | About 31 |

Those are single runs. A budget of 5,500 would hold a quick kernel to 60,000 frames a second between regions, so it must be able to grow.

At first it followed the frames that had come in the last third of a second. Then the shared disk stalled during a run of `squeeze`, and commits took seconds. The hot kernel stood idle with its whole budget granted, while its senders fell
further behind for two minutes and chains timed out. Now the budget stretches while a kernel is short of work and links wait for grants, and shrinks when too much work waits. `GrantsTest` has a round trip of 600 ms.

## Wrong guesses

- **That all parked frames should count while any can leave.** The link that they waited for then got only the least grants, for twenty seconds.
- **That heavy flows overtake the shared queue.** They did, but the reverse did the harm. Stopping only the first changed nothing, as it had not [before](backlogs-and-bystanders.md#not-done).
- **That light flows' overdraft starved the heavy ones.** A limit on it changed nothing, and was removed. Printing each link's gaps would have saved both guesses.

## What arithmetic allows

A cut of 30 s puts off about two thirds of the work. At a share s of capacity, working that off takes 20 × s / (1 − s) seconds: 24 at 55%, and 15 at 43%. A backlog's calls are not
cheaper than those by which the capacity is measured, since those already come in batches of hundreds. They are a little dearer, because their continuations have left the cache.

New calls could go first if they did not depend on the backlog. In the peak mix nearly all do. A chain's next hop goes through a reference that its station used during the cut, so E-order puts it behind that use.
Sending only the frames that a new one must follow would need the outbox to be read by fence and not by position. That was not built, nor were queues as runs: the backlog now stays in the outbox, which is one.

## Measured

Single runs, on eight cores of a machine whose other work varied widely. There were no elections, and every answer was right.

| `bench recover` | Scale | Usual times after | Turns with a backlog, over those without |
|---|---|---|---|
| `cut` | 18.5, of a capacity of 33.6 | **31 s** | 1.7 |
| `cut`, when the capacity's two bounds were 27 and 39 | 21.6 | **Not in 60 s**, though nearly drained | 1.1 |
| `squeeze` | 20.1, of at most 36.5 | **39 s** | 1.4 |
| `squeeze --scale 20` | 20 | 8 s | 2.4 |
| `cut --nodes 3 --scale 20` | 20 | 6 s | 4.2 |

In one more run of `squeeze` the capacity came out at half of that, so its 2 s say nothing.

## The simulator

`BusyClusterTest` has three slow machines that trade with hand-overs. Before, one of them held 7,400 frames after a cut, and now it stays under 3,000. Overdue timers piled up 5,300 in three seconds, and now
under 200. The time to recover hardly changed there, since a simulated row costs nothing to store.

Its peak is not the price of waiting for clocks. With seed 1 it is 2,715 frames in regions of three nodes, whose timers never stop, 2,740 with two and 2,898 with one. It comes on the busiest kernel ten seconds after the heal.
That fits the way in which grants count mail: their budget is about 680 pieces of work, but a popular vat's mail [counts for little past 256 calls](busy-neighbours.md#where-a-slow-vats-backlog-waits). So 3,000 is a measured bound, and not a derived one.

## A backlog that kept asking for the time

Later each kernel also printed why its loop stood still. After a cut, the hot kernel was idle for 30% of the time with over 100,000 calls in its inboxes.

Its vats were waiting for [the time to be confirmed](clocks.md). One answer should cover all of a vat's mail, but any notice from outside a slice ended that cover, and a paced object's alarm gives one every few milliseconds.
So a vat that was behind stopped for a round trip a dozen times a second. A waiting vat's mail does not count against the grants, so the links poured in too. That alarm brings no news, and is now covered.

| `recover cut --nodes 3 --scale 25`, single runs on four cores of a crowded machine | Before | After |
|---|---|---|
| Waits of vats with over 2,000 calls in their inboxes | 4,525 | 9 |
| Most calls in the hot kernel's inboxes, sampled every 3 s | 110,000 | 19,000 |
| Turns with a backlog, over those without | 1.6 | 2.0 |
| Usual times after | 23 s | 27 s |

Only the counts can be trusted: two other runs before the change took 24 and 49 s. The first guess had been that [slow vats' mail now counts for less](busy-neighbours.md). But without that change the inboxes held 160,000.

On eight quiet cores, `recover cut` at 55% of capacity then took 37 s in one run, where arithmetic allows 24. It had once taken 63. A run of 4f34d690 beside it had not ended after 290 s in all, so this change's own gain in time is not known.
