# A busy vat and its neighbours

**The problem.** Five queues were shared by all of a kernel's vats, and went in order: the [budget for grants](../bugs/long-inbox-held-back-all-links.md), [a link's backlog, the alarms and the directory](../bugs/floods-in-shared-queues.md),
and [what a move waits for](../bugs/move-settles-behind-a-relayed-frame.md). In each, one vat could make the others wait for seconds or minutes. Each had a test that was expected to fail.

## Where a slow vat's backlog waits

The plan was to keep it with its senders: a receiver would name the targets that are behind, and links would hold back only the frames for those.

| Option | Against it |
|---|---|
| Hold back the frames for named targets, or of the flows that the receiver marks | Not built. A link is one sequence, and all that its receiver reports is cumulative. While a held frame waits, no later one is acknowledged, no later entry retires, and the loss of a later packet is not noticed. Each would need a selective form. Many light callers of one account would also leave a gap at the receiver for every call. |
| Hold a link back only while it has nothing else | Not built. A busy link always has something else, and on a quiet one the first other call would wait for the whole backlog to cross. |
| **Count only the mail that a vat will read within a quarter of a second** | Chosen. The backlog gathers in the slow vat's inbox. |

The last was [rejected once](../bugs/long-inbox-held-back-all-links.md), because a kernel that is short of time [must not go on taking frames in](working-off-a-backlog.md). But the inbox is the one queue that is the vat's own, and it is on disk like the outbox. Calls behind
a promise or a parked turn already gather in the same way. Each vat still counts for up to 256 calls, and a quick one for more, so a kernel that is behind as a whole still holds its links back. The window still slows the sources.

**Cost.** The slow vat's kernel stores the backlog, and spends time on taking it in. A move of that vat has more to hand over while it is stopped.

`sim cut --nodes 120 --slowness 1.25`, whose backlog is all for one vat, recovers in 29.2 s, against 29.3 before.

## A link's backlog

Heavy flows already had queues of their own, but only in memory, and they were forgotten whenever all had to go again.

| Option | Against it |
|---|---|
| Save the flow in each bundle | A new leader would have to read the whole outbox to find the light frames. |
| **A row for each stretch of a heavy flow** | Chosen. A link with only light flows has none. |

A long queue of light frames used to overtake nothing, since heavy flows could be in it too. That is now so only if they really are, after 16,384 stretches. What a release left in an outbox has no such rows, and goes in order.

## Timers

| Option | Against it |
|---|---|
| Every vat's timers in its own queue, with one alarm for each vat | Two more rows would change for a plain timeout. |
| Skip past a crowded instant | A later timer's vat may have one in that instant, and nothing says so. |
| **A line of its own for a vat with over 512 steps** | Chosen. |

A line also sorts a moved vat's ties, and keeps the timers of an arriving vat or a held turn. Those had two tables and two kinds of alarm, one of which stopped all others while it worked.

Many vats whose timers all fell on one instant still delayed the next, by up to 512 timers each, until [crowds](crowds.md) got one share. A line from 16 steps on was tried, and cured that. It was undone, because it took a call of the peak's mix to 34.4 lookups, past `PeakCostTest`'s 34. Sparing timeouts changed nothing, as the peak's are plain timers.

## The directory

| Option | Against it |
|---|---|
| An inbox for each caller | A call does not say who sent it, and a mistake would break the order. |
| **The caller's next request waits at the gate** | Chosen. Its later ones follow it by their fences, so a wrong count costs only fairness. |

Waiting only for the caller's own host was not enough. When all the new vats went to one other kernel, the backlog gathered there. The first guess was to watch what the host has undelivered, but a host has no connections: it carries its caller's
charge along. So that charge is what is counted.

| Beside 10,000 requests, with turns of 0.5 ms in the simulator | Longest lookup before, ms | Waiting for its own host | And for the others | The flood's own time, s |
|---|---|---|---|---|
| Lists | 6,028 | 275 | 275 | From 11.4 to 15.3 |
| New vats anywhere | 5,360 | 188 | 188 | From 11.2 to 13.8 |
| New vats in its own kernel | 7,878 | 357 | 357 | From 20.7 to 23.7 |
| New vats in one other | 6,492 | 4,783 | 1,322 | From 18.4 to 18.5 |

The last is the 800 requests that a caller may have under way. Fewer would slow bulk creation between regions.

## Moves

A vat's entry stays until its last frames have passed. So the entries, which the source reads anyway as it clears them, name every frame that the move must wait for.

Stopping the clearing at such an entry would have needed no list. But a survey waits for the clearing, and the frame may wait for that survey's repair. The list holds 4,096 frames, and for any more the move waits for their whole links.

The random runs caught one mistake. An entry that was let go and given again keeps the number of its old last frame, though its handle may have turned to another link.

## On real nodes

Three new hogs time a neighbour's use of the flooded queue. These are single runs, old and new in turn, on four cores of a crowded machine.

| `bench overload hog` | Neighbour's worst before, ms | After | The flood's own time, s |
|---|---|---|---|
| `slow` | 2,500 | 947 | From 11.7 to 12.1 |
| `timers --seconds 0` | 3,935 | 199 | From 14.1 to 14.6 |
| `directory --seconds 0` | 4,832 | 576 | From 11.3 to 12.0 |

Beside `slow`, small calls' p99 was 25 ms over the usual before, and 68 after. On a quiet machine it was 10 after. Taking the flood in at full speed may be the cause. What is left of the neighbours' worst times was not traced.

A plain call costs no more. `PeakCostTest` counted 32.57 lookups, 0.19 reads and 5.82 writes before, and 32.41, 0.19 and 5.81 after, with other changes in between.
