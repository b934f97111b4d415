# Invariants, and where each is checked

**Problem.** The kernel's packages said what is always true in them, but little checked it. Production had only a table's refusal of a second row under one key, and two checks of topics. The random runs recounted references once, at rest,
so a miscount that a later step hid was missed, and one that stayed was found long after its cause.

## The rule

A broken invariant stops its kernel before the batch commits. The kernel then replays the same input, so a stop can be for good. [A stop on a frame that names nothing](impossible-frames.md) turned one kernel's loss into two.
So production checks only what no peer, client or operator can make false. Everything else is checked in the random runs.

| Where | Invariant | What a breach would cost |
|---|---|---|
| Production, as a row is written | A link's marks never go back, and it is never confirmed further than it has sent | One position for two frames, or a dropped frame |
| | A gate's count of parked frames is from zero to the frames that have come | A sender is told that a parked frame has passed |
| | A place is not both a forwarder and a value | Two outcomes of one promise |
| | A table has no more rows in memory than it has counted, and no key twice | A stored row is taken for absent |
| Random runs, after every seal (`SealCheck`) | An outbox has each unacknowledged position once, and the gate has counted its parked frames | As above |
| | Each queue of mail, notices, events, paced and stalled work has exactly the rows from its head to its tail | A lost or repeated call |
| | A vat that counts as scheduled has a task or an alarm | A vat that never runs again |
| | Each entry has counted its holder's mentions, and each vat its rows | An object is collected while it is held |
| | No frame has named something that does not exist | The same |
| Random runs, at rest (`Recount`) | Weights and tickets add up across kernels | The same |

A production check is a few comparisons on a row that is being encoded anyway, or one for each table in a flush. Their time was not measured.
`InvariantsTest` empties five methods of the kernel in turn, and a run must then name the invariant at a seal.

## What was left out, and what failed

| Check | Verdict |
|---|---|
| In production: no count of mentions or weight is negative | Not built. An export's count is rightly negative after a loss, and a miscount that an earlier release saved would stop a kernel at its upgrade. |
| In production: no frame is only in memory at a seal | Built, and taken out. It held in 150 runs that abandon and in 151 with services. But moves post frames during the seal, and by the code's reading one to a kernel that has just been abandoned would break it. That history is legal. |
| After every step, and not every seal | The rows are whole only at a seal, and nothing leaves before one. |
| The mentions of a vat that is moving or ending | Its rows come and go over several batches. Seed 8100023 of `sim --services` had an object's rows in a kernel without the row that names its vat, which the first check took for a miscount. |
| Reading the replica's own layered rows at each seal | About a third of the stacks that were sampled were in the check. It now reads a copy in the heap, and skips most of itself for a batch that changed only links. |

`sim`, `sim ahead` and the tests that share their runs have these checks. The kernel's own random runs on bare kernels, the second cluster that tests `once`, and the scripted scenarios have only those of production and the recount.

## Evidence

No check of production has fired, in any of these runs. That is about 1,200, which is few beside the hundreds of thousands that other mechanisms have had.

| Runs | First seed | Count | Violations |
|---|---|---|---|
| `sim`, which has restores, overrides, the raise from version 5 and some losses | 66200001 | 400 | 0 |
| `sim --moves` | 66700001 | 90 | 0 |
| `sim --services` | 8100000 | 151 | 1, the check's own mistake above. That seed now passes. |
| `sim --abandon`; with `--spread` | 66100001; 66600001 | 150; 12 | 0 |
| `sim --clocks`, seven of them with paced questions | 66500008 | 56 | 0 |
| `sim ahead` | 66300001; 66300101 | 60; 300 | 0 |

The folders of all five releases open and run under the checks of production.
`SealCheck` was in 18 of 80 stacks that were sampled from `sim`, so it makes a run about 30% dearer.

## Second reading

This is an independent reading, by a model. It found no legal history that trips a check of production.

- **Marks.** Only the outbox changes them, each by a step forward, and it clamps what a peer reports. Restores, overrides and rollbacks open a new kernel, which compares with the rows that it finds.
- **Parked frames.** Each has its own position, at or below the highest that has come. A second copy of a frame is dropped before the gate.
- **A table's count.** A table stops loading rows once it has as many as it has counted. So only the discarding of an alarm that is not there can trip this check, and **it misses a count that is too low.**
- **A frame that a seal leaves in memory.** The moves' steps, and the cut, are each followed by `Router.endStep`, which ends frames for abandoned kernels. Only copies of a vat's rows come later, and ending one of those does nothing, so a crash loses nothing. Seventy fresh runs that abandon left no such frame.

**A count could be too low.** A kernel that has not yet heard of the raise to version 6 can be sent a reference with a kin, or a vat that holds one. Its header counted the tables of version 6 only if it had labels, so its next leader took the kin's index for empty.
A lane's references could then lose their order, or stop the kernel. The header now counts those tables if any has a row. `StoreTest.aRowThatComesBeforeWordOfTheRaise*` fails without that. It was found by reading, and not reproduced on a cluster.

Real nodes of 0.5.0 then served beside these checks for ten minutes of the audit's `last-release`, with kills, a destroyed disk and a way back. No check fired. That run was stopped before its raise, and so before its own verdict.

The tests that changed with this work are as strict: older ones were renamed, tagged or given more cases. The one case that was dropped tested the check that was taken out.
