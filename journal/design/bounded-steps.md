# Steps that do not grow with the data

All that a step touches stays in the heap until its batch ends. A step that is no turn cannot be parked, and the next leader meets it again. Such steps were fixed one at a time, and an independent test then found four more.

## The rule, and its check

A walk takes a page, and something saved stands for the rest: mail, a task or a move's phase. A search that only reads may keep its place in memory, if what waits for it is saved.
The kernel's rig can hold each step to a budget of rows (`Machine.crawlWithin`). `BacklogsTest` does so with a new leader and a backlog that is larger. The simulator's random runs fail any call into a kernel that reads over 2,500 rows (`StepBudget`). But their backlogs are smaller than a page, so that finds only a runaway.

## The scans and loops

The list comes from searching the kernel for scans with no limit and for `while` loops. A `for` over a large value can have been missed.

| Where | Over | Bound |
|---|---|---|
| `PrunedCalls` | The promises of stalled steps | [Pages](../bugs/a-long-path-read-every-stalled-step.md) |
| `Parking.wakeSome` | A vat's stalls | Pages, from version 5 |
| `Repairing.sweep` | The gate | [Pages](../bugs/abandon-read-the-whole-gate.md), each in its own step from version 5 |
| `Machine.work` | Frames that leave the gate, and pages of `Repairing.sweep` | [256 frames, or one page](../bugs/one-step-took-many-pages.md) |
| `Machine.work` | Small tasks | [1,000 fetched rows](../bugs/many-small-tasks-in-one-step.md) |
| `Gate.isReleasingAfter` | Awaited positions | Pages |
| `RowShipping.sendWaits` | Waits for room | [Pages](../bugs/a-move-read-every-wait-for-room.md) from version 5, and a refusal before |
| `RowShipping.sendCut` | Kept chains | Weighed before the vat stops, and they grow no more |
| `Seams.Search` | A moving vat's seams | [Pages](../bugs/a-cut-read-every-seam.md), from version 5 |
| `Continuations.cancel` | The promises of cancelled joins | [One join in a step](../bugs/cancelled-joins-filled-a-batch.md), from version 5 |
| `Transit.collect` | The answers that a waiting message has taken | [Its room](../bugs/a-waiting-call-took-a-stream-in-one-step.md), from version 5 |
| `Gate.postpone` | A turn's further local frames | [One row for 256](../bugs/a-turns-local-frames-filled-its-batch.md), from version 5 |
| `LabelWalk`, `Claims` | A session's labels | [Pages](../bugs/a-session-read-all-its-labels.md), from version 5 |
| `SettledValues` | A stream that a turn sends | The references that it may send. The turn then fails. |
| `Loops` | The settled promises that an answer leads to | Half as many. A longer ring is not freed. |
| `Gaps` | Missing stretches, as a leader opens | The senders' `HeavyRuns`, and a window |
| `GraphCut` | Objects, waits and edges | [An eighth of the heap](../bugs/the-search-for-cycles-filled-the-heap.md) |
| `Router.endStep`, `Drops` | Local frames, dropped references | 2,048 and 1,024 in a step |
| `Router.receive`, `Outbox`, `Events`, `HeavyRuns` | What came or is acknowledged | A packet, or a window |
| `Links`, `Aliases`, `Abandonments`, `Connections.of`, `RowShipping.publish` | Kernels | The cluster's size |
| `TimeWaits.resume`, `Homes.takeAhead`, `MoveTables`, `Sessions.leaveAll` | A small row for each vat or session | The kernel's vats |
| `Failures.list`, `Parking.list` | All rows | Only tests and the simulator call them |

## What still grows

By reading alone, the lots of `Drops` take 8 bytes in a row for each mention that a turn drops.
