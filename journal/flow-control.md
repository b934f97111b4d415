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
