# Backlogs did not reach the timers that fed them

**How it showed.** On 30 machines, an overloaded kernel fell from 29,000 turns a second to 11,000, with five million frames waiting and 0.4 million at its gate. `vats move --force` timed out.
[A first fix](light-senders-were-never-slowed.md) held the timers of the vats that send on a crowded link. The simulator then showed three ways round it.
In the first two, 200 payers offer 2,000 calls a second to a kernel that takes 1,000.

- **Through agents.** Only the agents' timers waited, and they have none. After 32 s, 31,300 frames were on the link.
- **Small calls.** A kernel grants at least 1 MiB a second, so these never crowd a link. After 32 s, 31,700 were in inboxes. One busy account of the main job does the same.
- **The main job's desks.** A desk that is late makes up for it with up to 50 operations in one turn. A wait of ten seconds therefore did not slow it at all.
  With six kernels, small grants and one kernel at half the speed that it needed, the backlog grew by 6,000 every 20 s, to 49,000 after 160 s.

**Cause.** The wait stopped at the first vat before the queue, and knew only of links.

| Option | Verdict |
|---|---|
| Let a credit say that its callee is slowed | Credits are sampled once in 16 KiB, so a vat of the main job would hear one every 12 s. Not built. |
| Withhold grants, or mark whole vats or links | Every kernel calls every other, so all timers would wait. Not built. |
| **Mark the objects whose calls go into a long queue, and tell their callers' kernels** | Chosen. |
| Wait for all of an inbox but its last second | Overdue timers fired at full speed whenever the wait was zero. The backlog swung between 147 and 24,000, and the kernel fell to 650 turns a second between. |
| **Wait for a part of the inbox's time, which shrinks with the kernel's work** | Chosen. The backlog settled at 800 without agents and 1,300 with them, after a first peak under 7,000, at the full rate. |
| Predict a link's wait from its acknowledgments | They stall behind one frame. The guess was ten seconds too long, and the kernel ran at 200 turns a second for 16 s. |
| Half the age of the queue's first frame | About 5,000 frames, with bursts whenever a queue was young. |
| **The same, but at least 50 ms** | Chosen: about 700 frames after a peak of 2,700, and 1,000 to 3,000 through three agents. |
| Count only the last 30 to 60 s of an inbox's mail | That capped the wait at about 12 s, and the desks' backlog crept up again. It counts five to ten minutes. |
| Hold only the timer that fed the queue | A vat's timers keep their order. An object's own queue would allow that, but costs a second row for each call. Not built. |

**Fix.** `Backpressure` gives each turn's longest wait to what started the turn. A step holds its vat's timers. A call or an answer makes its object *slow*, and the kernels that call that object are told in their next packet.
Each further object passes on half, so a ring of objects cannot keep itself slow. A wait lasts ten seconds for each call, and a minute at most. A queue that goes sooner than it seemed lets its callers go within half a second.

Only timers wait, and each wait ends by itself, so nothing can deadlock. No call is held, so no order changes. Nothing is stored: a lost notice or a new leader costs one more call from each sender ([a later fix](a-notice-outlived-its-leader.md) made that true of the notice that ends a wait).
The table has at most 16,384 objects. Notices are an optional part of a packet from cluster version 7 on. Before the raise, waits are passed on only within a kernel.

With the main job's mix and one kernel at half speed, the backlog stayed between 1,300 and 4,000 for 160 s. When the kernel became quick again, the desks caught up within 10 s, and the rate was then steady.

## The benchmark

In `bench overload crowd agents`, a thousand payers offer twice the capacity through agents. Three nodes shared three cores of a busy machine, and each row is one run.

| | Lasted | Mean rate, of the best | Largest backlog | Usual times after | The neighbour's p50 and p99, ms |
|---|---|---|---|---|---|
| 0.6.0 | 80 s | 83%, and falling | 363,761, and growing | 76 s | 43,258 and 79,499 |
| This | 300 s | 88%, with no trend | 8,418 | 1.3 s | 11 and 79 |

The aim of 90% was missed. The best rate there is that of a burst, 4,510 a second, and the rate under overload was between 3,520 and 4,358.
An earlier run that offered only 1.4 times the capacity kept 90%, but its neighbour's p99 was 4,485 ms. The cause of that was not found.
The benchmark first asked the accounts for their counts. Half answered in 44 ms and a few only after 10 to 35 s, probably because each vat has an equal share however long its inbox is.

## Costs that grew with a backlog

The whole fall in rate was not reproduced, since the simulator's turns take a fixed time. Counting rows showed two of its parts.

- **`Gate.stuck`** began its list again whenever an old line had moved, and read 256 frames for each packet, ten times a second on each link. It now waits until such a line has stood still for two seconds. That replaced a rule for a kernel's own line.
  Letting 600 parked frames pass one by one read 138,286 rows, and now reads under 3,000.
- **`TimerLines`** searched the rows once or twice for each timer. A vat's timers go into its line once it awaits over 512 answers, as it does behind any backlog. A line now keeps its first 16 timers in memory. A thousand timers read 2,000 rows, and now read under 100.
- **Held turns** were 9% of the profile. The main job has no large values, so these were probably turns that waited for the time to be confirmed. That was not examined further.

## Two waits on a link

- **A move waited in the shared queue,** like any light flow. While that queue is a backlog, the hosts' small frames and a move's signals now have a queue that passes it. Order comes from fences, so that is safe.
- **A flow's first frame was expected to be large.** Among 200 flows with small frames, some waited 16 s while the others went round. A new flow now joins the present round.

**Cost.** A calm call pays a few comparisons when it is sent and when it arrives. A vat whose step calls a slow object has late timers and timeouts, even if that call went nowhere slow itself.

## What is left

- Clients have no timers, so light clients are still slowed only to 64 KiB a second each. [A trial](overload-bounds-that-were-tried.md) did more harm than good.
  `LightSendersTest.theExcessStaysWithLightClients` is expected to fail.
- Any step held all of its vat's timers, until [a later fix](a-backlog-held-timers-that-fed-nothing.md).
- The bound is a few turns' calls for each sender. It fails if one turn a minute from each is more than the kernel takes.

**Tests.** `LightSendersTest`, `LongWaitsTest`, `SlowObjectsTest`, `LongInboxesTest`, `SendQueueTest`, `StuckFramesTest` and `TimerLinesTest`.

Found by: an independent test on separate machines, by a model.
