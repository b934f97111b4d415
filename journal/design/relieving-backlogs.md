# Relieving a kernel that is behind, and no other

**Problem.** The balancer compared each loop's smoothed work with its region's mean. It could not tell a kernel that was falling behind from one that was merely busy.
On [495 machines](../measurements/release-on-machines.md#495-machines-of-two-cores) it moved a second leader onto the node of a kernel that was far behind, to even out the counts, and took 90 s to relieve that kernel.
An earlier run made two moves a second, most of them for differences such as 28% of a core against 23. On 30 machines, one that lost 52% of its time kept a lead for three minutes, and chains through it took 40 to 110 s.

## The rule

Each check-in now says for how long each kernel has been behind. That is the measure which [a starved leader](starved-leaders.md) uses. The leader acts first, and the balancer from 3 s.
No new kind of move was added. For a kernel that is behind, the existing rules lose their caution:

| Caution | While it keeps up | Once it is behind |
|---|---|---|
| Its work | The median of five periods, less their range | The latest period |
| Its machine is slow from | 1.7 times the usual time | 1.2 times |
| A replica is copied off its loop | Only if that is half busy, or its node slow | Always, if it helps |
| That may fill the other loop to | 70% | 90% |
| Its vats leave over | 9 s | 3 s |

Its node gets nothing until it has kept up for five reports. So where every kernel is behind there is no taker, and nothing moves. A new leader inherits a backlog, and still has five periods to work it off before its vats or neighbours move.

These rules went: the two limits of a fifth and a half for a copy, and the choice between them by whether any node rests; the copy of a follower to any node with fewer replicas; and the exception for a giver with half as much again as the taker.
An order can now have 32 takers where it had 8, since among many even kernels each has little room.

## Measured

| | 5aeaba948 | Now |
|---|---|---|
| Simulator: a popular vat adds 70% of a loop to a kernel that has 20 other vats. Its longest wait. | 3.6 s | 1.7 s |
| The same, until its calls take their usual time | 34 s | 18 s |
| Model: 495 kernels at 2 to 28% of a core. Moves in three minutes, for three seeds. | 30, 49, 25 | 0, 0, 0 |
| Model: replicas moved for the counts onto a node that is behind | 2 | 0 |

Judging by the latest period gave 2.1 s and 24 s by itself, and the quicker departure gave the rest. `ReliefTest` and `KernelsThatFallBehindTest` have these cases. None of this was timed on separate machines.

## Options, and what failed

| Option | Verdict |
|---|---|
| Move nothing at all until a kernel is behind | Not built. A new node would stay idle until an old one was already late. So vats are still evened, and leads still pass to followers, since neither copies a kernel. |
| Move the lead of any kernel that is behind | A kernel that is too busy for a sound machine would go round its region, and be copied each time. |
| Copy from 40% busy | Followers left loops at 42%, which have slack. |
| Copy from half busy, with no further rule | A relieved node never got a lead back, since its neighbour had slack for two. So the counts may now copy a working leader in one case: from a node with more working kernels than loops to one with fewer. |
| Drop the rule that a follower leaves only from 1.5 times the mean | Followers left nodes that only took longer over the same turns. It stays. |
| Relieve the followers' loops of a node that is slow and behind | Its two followers were copied with its lead, for no gain. They now leave only a node that stays slow. |

## Tests that changed

| Test | Change | Why |
|---|---|---|
| `PlacementByLoadTest.onSixHundredNodes*` | Hot kernels must share no node at 80 to 90% of a core, where that held at 50 to 80. A second case keeps the old loads: the busiest shared loop must fall from 98% to half or less, and then nothing may move. | At the old loads, one node followed two of them at 43% of a loop, which is now left alone. |
| `RetirementTest.aRetiredKernelStaysClosed*` | It watches the closed kernel for 20 s, where it did for 10. | Its last check needs even counts, which [wait for calm](../bugs/new-map-leader-forgot-slow-nodes.md). |
| `WholeMoveTest.theMoveEnds*` | The kernel's final replicas must have opened it, where its first target had to. | The map's next leader calls that move off and plans another. So that target had the kernel by chance, and 5aeaba948 fails two seeds of four. |
| `WholeMoveTest.theOnlyTarget*` | New. The old nodes stay away, and the target with a new disk must open the kernel while the move stands. | A second reader saw that the row above had left [that rule](../bugs/one-new-folder-held-up-a-whole-move.md) untested. With an empty list of whole moves, this test fails and the other two of its class pass. |

## What is left

- A vat that is too busy for one loop stays behind, as does a kernel whose vats were all placed.
- Under `spread` with three replicas, moving a lead within its region needs a copy, which the leader sends while it is behind.
- The table charges a kernel to the leader that the map intends. A deputy's load is unseen until it falls behind itself.
