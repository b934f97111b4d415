# Grants, one window and one fair queue

This replaces the mechanisms of [overload](overload.md), [fairness](fairness.md) and [goodput](goodput.md), which keep their history.

**The problem.** The first release had 22 mechanisms for overload and about 70 constants, each added for one benchmark. Two of
them guessed what a vat would do next. They still let a kernel that had fallen behind stay behind: it went on taking frames in, wrote each to a
queue, and had 6% of its turns on 35% of its processor. And a 16 MiB message held up its whole link, so bystanders waited 2 s.

## What was built

| Part | Rule | Took the place of |
|---|---|---|
| `Grants` | The receiver says how much may come, from one budget less the work that waits there | Crowded and jammed links, dropped packets, timers for sending again |
| `Window` | A credit says whether its call had to queue. If so, the source may keep what it has under way and no more | `Habits`, `Receipts`, `Debt`'s flags, the client's own window |
| `FairQueue` | Deficit round robin with new flows first, for the processor and for each link | The agenda's lanes, `Ration`, `Respite`, most of `Gauges` |
| Chunks | A link is no longer first-in first-out. A heavy flow gets a queue of its own, and its bundles travel in pieces | `Headings` |

The design that was handed over had a large call take its position at once and name a blob. That turned out to be needless. Order
comes from fences and not from links, so bundles of different flows may simply pass each other, and the receiver remembers the gaps. No frame
changed, and the first release's outboxes open as they are.

A frame goes again only on evidence. The receiver reports the number of the last packet that it took, so a packet that it has passed over is
known to be lost. A silent peer gets probes with no frames in them.

## Measured

p99 of bystanders' calls in milliseconds, where calm is about 85. Single runs on eight-core machines, before the changes in [recovery](recovery.md).

| Hog | First release | This |
|---|---|---|
| `large` | 2,111 | 455 |
| `turns` | 1,368 | 383 |
| `crowd` | 495 | 268 |
| `deaf` | 270 | 332 to 432 |
| `hot` | 95 to 106 | 118 |
| `burst` | 104 | 139 |
| `bulk` | 109 | 103 to 137 |
| `compute` | 117 | 110 |
| `ring` | 109 | 134 |

The worst cases fell by three quarters, and the cases that the old special rules were written for lost up to 35 ms. Goodput at twice
capacity from vats was 1.00 to 1.02, against 0.97 to 1.10. A held flood filled at 123 MB/s against 146, and drained at 119 against 115.
`bench calls` made 429,000 to 461,000 a second, and 423,000 just before the change.

## Wrong guesses

- **That the slowest pace could start right at the soft limit.** `ring`, in which vats flood each other, then took for ever. The pace again
  halves step by step.
- **That a fair queue is enough on a link.** A heavy flow filled the window, and a light one then waited a round trip for room. Light flows may
  overdraw by one allowance.
- **That a grant can be used at once.** It then waited in the receiver's socket, ahead of the next small frame. Heavy flows are paced over the round trip.
- **That flows earn their quantum once a round.** With hundreds of heavy flows a round is long, and a bystander that had used its quantum starved. A flow now earns as others are served.
- **That a slice's time is its own.** A pause of the collector made an innocent vat heavy. Time counts only if the slice before was slow too.
- **That new flows are light.** One caller started a hundred heavy turns in as many vats, and each went first. Flows that one caller woke go behind once two have proved
  heavy. After one, `large` was worse than at the start (2,428 ms).
- **That loading a row is effort.** It made the schedule depend on the cache's size, which a test forbids.
- **That losing half of each credit narrows a window.** It was too slow for a client at four times the capacity. It closes at once.

## Not done

Queues are still a row for each message, and not runs.

## The one-hour soak

At 32a59d91, nine nodes on six shared cores took 210 faults, up to three at once. None of 684,424 outcomes was wrong, and the tables were empty at the end. Entries went from 28,037 to 27,899, and a node's
live heap from 16.4 to 17.4 MB. **The run failed its check of the disk**, which went from 700 to 798 MB between its early and late samples. The means of each ten minutes were 656, 701, 652, 642, 682, 762 MiB.
Logs and checkpoints make that figure swing by a third, but that run did not rule out a slow leak.

At d39d57f7 it passed, with `--rate 150 --seed 7` on two shared cores: 162 faults, none of 512,576 outcomes wrong, and nothing left at rest. Entries went from 23,367 to 23,808, the heap from 15.4 to 15.8 MB,
and the disks from 614 to 621 MB. The files were also added up by kind each minute. After the first quarter, logs swung between 381 and 720 MiB with no trend, and checkpoints' tables, which hold all saved rows, between 6 and 9 MiB.
So the swing is the logs', which each checkpoint trims. It is wider than the check's 10%, and can fail a run that has no leak.

## The rules in full

### Grants keep a backlog with its senders

A link between two kernels may always have a small **allowance** under way. For more, the receiver gives **grants** from one
budget, as fast as it gets through its work. It always grants a little, so no program can stop a link.
Nothing is sent again unless it may have been lost, and a silent peer gets only small probes.

A link carries many vats' calls, so it never waits for one of them. Only the mail that a vat will soon read counts against the budget. A slow vat's backlog
therefore waits in its own inbox, and the window below slows those who fill it.

### One window slows a source

A **connection** is a client's session, or one vat's traffic to one kernel. It counts each call, as its messages, the settled promises that they mention and 128 bytes, from
the send until the call is delivered or rejected, however far it is forwarded. A promise that settles while the call waits counts from then on, if its value has 512 bytes or more.
Small calls and values are sampled.

| When a connection | Its source |
|---|---|
| Calls a vat that is behind | Is held to what it has under way. That window grows slowly, and quickly after a second in which no call waited, but no faster than deliveries confirm. |
| Passes the soft limit, 64 MiB | Is slowed: to 256 MiB/s at first, and to the slowest pace at twice the limit. |
| Is at the slowest pace, 64 KiB/s | Is never stopped, so the call that would release a flood always gets through. |
| Passes a third of the hard cap | Pauses as a whole after each turn that sends on it, for at most 250 ms. At two thirds, all its objects share the slowest pace. |
| Passes the hard cap, 1 GiB | Is cut. |

[Configuration](../../docs/reference/configuration.md#limits) has the keys. In a vat, only the object that sent is slowed: its calls wait, in order, and
so do its steps once one of them has sent too. Many objects together could still race to the hard cap, which is why their vat pauses. Its other calls then wait behind those turns, for minutes if its inbox is long.
A client buffers the excess, and then blocks. Resolutions are never slowed.

A producer that would rather not be slowed waits for `room(reference)`, which resolves under half of the soft limit.

Senders that stay under the slowest pace are slowed [by their timers](../bugs/light-senders-were-never-slowed.md), once their link is crowded.

### One scheduler shares the processor and each link

A **flow** is the work that one vat or session causes. Busy flows get equal shares, and small
pieces of work go first. A flow whose slices lately took 2 ms or wrote 64 KiB is **heavy**. Heavy flows share 2 ms or 256 KiB a commit, and those with large values or slow turns then wait for that commit.

Values travel and are stored in parts of 128 KiB, with other work between them. A turn is never split, so it delays other vats by its own time.

Vats also take turns in the queues that they share:

| Queue | A vat with a flood in it | Others |
|---|---|---|
| A link | Gets a queue of its own, which outlasts a cut or a change of leader | Pass it. After 16,384 stretches of floods between other frames, the rest goes in order. |
| Timers | Fires a few at a time, once it has over 512 steps waiting | Wait for at most 256 timers of one instant, since [a crowd](crowds.md) rings apart. |
| The directory | Sends 16 requests at a time, after its first 256 | Wait for at most about 800 of each caller's requests. |

### Which references a cut leaves broken

A reference that a vat lets go and is given again is whole. An object that has ever put itself in a row of its own tables counts as still holding itself.
So does one whose large tables an earlier release wrote, until they have been searched: each try of the reference reads 10,000 rows or 4 MiB more.
