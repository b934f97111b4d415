# Steps that do not grow with the data

All that a step touches stays in the heap until its batch ends. A step that is no turn cannot be parked, and the next leader meets it again. Such steps were fixed one at a time, and an independent test then found four more.

## The rule, and its check

A walk takes a page, and something saved stands for the rest: mail, a task or a move's phase. A search that only reads may keep its place in memory, if what waits for it is saved.
The kernel's rig can hold each step to a budget of rows (`Machine.crawlWithin`). `BacklogsTest` does so with a new leader and a backlog that is larger. Random runs do not, since their backlogs are smaller than a page.

## The scans and loops

The list comes from searching the kernel for scans with no limit and for `while` loops. A `for` over a large value can have been missed.

| Where | Over | Bound |
|---|---|---|
| `PrunedCalls` | The promises of stalled steps | [Pages](bugs/a-long-path-read-every-stalled-step.md) |
| `Parking.wakeSome` | A vat's stalls | Pages, from version 5 |
| `Repairing.sweep` | The gate | [Pages](bugs/abandon-read-the-whole-gate.md), each in its own step from version 5 |
| `Gate.isReleasingAfter` | Awaited positions | Pages |
| `RowShipping.sendWaits` | Waits for room | [Pages](bugs/a-move-read-every-wait-for-room.md) from version 5, and a refusal before |
| `RowShipping.sendCut` | Kept chains | Weighed before the vat stops |
| `GraphCut` | Objects, waits and edges | [An eighth of the heap](bugs/the-search-for-cycles-filled-the-heap.md) |
| `Router.endStep`, `Drops` | Local frames, dropped references | 2,048 and 1,024 in a step |
| `Router.receive`, `Outbox`, `Events`, `HeavyRuns` | What came or is acknowledged | A packet, or a window |
| `Links`, `Aliases`, `Abandonments`, `Connections.of`, `RowShipping.publish` | Kernels | The cluster's size |
| `TimeWaits.resume`, `Homes.takeAhead`, `MoveTables`, `Sessions.leaveAll` | A small row for each vat or session | The kernel's vats |
| `Failures.list`, `Parking.list` | All rows | Only tests and the simulator call them |

## What still grows

| Where | Over | Test that is expected to fail |
|---|---|---|
| `RowShipping.sendCut` | Seams that came after the vat stopped | `LongStepsTest.aCutIsWithinTheLimit*` |
| `Continuations.take` | The promises of all joins that a turn cancels | `BacklogsTest.aTurnCancelsManyJoins` |
| `Transit.collect` | A stream that grew while a call with its head waited | `BacklogsTest.aCallHasWaited*` |

By reading alone, so do these: `Loops` and `SettledValues` over a stream that a vat holds, `Drops` past four million references, a session's labels in `SessionRows.published` and `Claims`, and `Gaps` as a leader opens.

For seams, a search by the page would leave only the vat's own in the cut. To wait until those are few could last for ever, since the stopped vat may be the holder that must close them.
