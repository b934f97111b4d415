# Skipping the numbers of lost commits

**Problem.** If all of a kernel's folders go back, it gives out `uniqueId()`s and link positions again. A reused position
[let a call run without the one before it](../bugs/a-lost-frame-satisfied-a-new-fence.md). 0.5.0 skipped 2³⁰ positions after an override, which left five cases:
folders too recent for the map to notice, a second override of one folder, a link that was idle between two overrides, a folder from before the raise, and a
reference that is handed back. Two restores of one backup also counted through the same ids.

| Option | Verdict |
|---|---|
| The map grants a fresh range after each restart | Planned, and not built. An override serves without the map, so it would need a second mechanism. A cut-off kernel must serve, so it cannot wait when its range runs out. A range of ids that lasts 19 hours at a million a second is 2³⁶, which allows 1,024 restarts. |
| A fixed skip at every restart | A second return to one copy lands exactly on the first. |
| A skip in units of 2³⁰, by the clock | The receiver could go on telling a skip by its length. But two returns within minutes get the same unit. |
| A random skip | It is right only by chance, where age is right for certain in the usual cases. |
| **Skip by the age of the rows** | Chosen. |

**The rule.** A leader that may be on old rows owes each link 8,192 positions for each millisecond since the rows' time. A link uses fewer than that while it runs.
So every history that comes from one folder stays below one line, skips included, and a new start begins on that line. It needs no witness, and the five cases are one.

- The kernel stores the sum that it owes, and each link pays before its next frame. An idle link therefore costs nothing, and misses no skip.
- The link to the kernel itself skips too. A handed-back reference to one of its own objects showed that.
- The sender remembers its skips. It used to drop a handed-back position from a fence, since the receiver had reported all up to a later one as passed.
- A skip is a bundle with no frames, of any length. The receiver takes it as such, and a lost frame that arrives late is dropped. At cluster version 5 a link still skips only 2³⁰ after an override, which 0.5.0 tells by its length.

**Ids** follow the rule as far as 46 bits allow: 10⁹, and 1,024 for each millisecond. Nothing bounds how fast a kernel uses them, since a session leases half a million at once.
An override skips 10¹² and by age, as before. A restore does that and then moves on by a random part of a 16th of what is left, about 4 × 10¹².
Two restores that each use 10⁹ numbers of one kernel then meet once in 2,200 times. Before, they met for certain if the first outran the skip by age.

## How long the numbers last

Idle time counts as age, so an unlimited skip would use all positions in 400 days. Past a span, the skip wraps, and is one to two spans. So it does if the clock is not ahead of the rows.

| | Exact up to an age of | The longest skips leave |
|---|---|---|
| Positions | 9.3 hours, a 1,024th of those left | A fifth after 1,000 restarts, and 3 × 10¹² after 3,000 |
| Ids | 70 minutes, a 16,384th | A third after 10,000 restarts |

A restart that takes 30 s uses 2.5 × 10⁸ positions, so a million of those fit.

**Rows.** Each end [keeps every skip](#keeping-every-skip). No kernel can know that no fence names one, so freeing it would be a guess.
A restart skips only if no leader since the rows last changed is known to the new one, as after a power cut, or in a kernel with one replica.

## What remains

Each case needs every copy of a commit to be lost first, and a witness that has not yet stopped the kernel.

| Case | Why nobody can tell |
|---|---|
| Lost commits used more ids than the skip, or more than 2.7 × 10¹¹ positions of one link | The folder and the map are the same whatever those commits used. |
| A second return to a copy that is older than the span, a whole number of spans after the first, to within what the first used. Or one by a clock that has gone back to the first's time. | The folder is the same at a first and a second return. |

## Keeping every skip

Each end first kept only a link's last eight skips. A fence from the lost commits that was first used after eight further skips then passed, and its call ran without the lost one.

| Way to end it | Verdict |
|---|---|
| Keep every skip in memory | A node that restarts in a loop would grow its heap and the time of its start without end. |
| Merge old skips with the frames between them, or let nothing pass below a floor | A third kernel can keep a sound fence for years, and its call would then wait for ever. |
| Free a skip once every other kernel has been heard since, and none has contradicted it | It needs a new frame, and a packet between every two kernels after a power cut. One absent kernel holds up all freeing, so it bounds nothing. Not built. |
| **Move the older skips to rows that are read only on demand** | Chosen. `OldSkips` |

A start reads none of those rows, and a position costs one seek only if it is older than its link's last eight skips. The price is disk: a row of some 25 bytes at each end, for each restart that skips and each link that is used after it.
A thousand power cuts of a kernel with a hundred busy links leave 5 MB. The rule that the receiver holds on to a skip for which a frame waits is gone.

## Changed tests

| Test | Change |
|---|---|
| `OverriddenPastTest.norDoesItIf*` (since renamed or removed) | They pass, as `aLostFrameDoesNotStandIn*`. The class now runs at version 6, with one case at version 5. The folder from before the raise is of version 5. |
| `aLostFrameDoesNotStandInIfTheFolderIsFromBeforeTheRaise`, with two overrides | It needs a first lost past that no peer saw. [The raise's last step](lanes.md#references-from-before-the-raise) sends frames, so the kernel rightly stopped at its first override. The east is now cut off during that past. The test still gets `beforelast` if the skip is fixed, or if an override at version 5 owes none. |
| `StoreTest.aRestartSkipsAllThatLostCommitsCanHaveUsed` (since renamed or removed) | Deleted: it used 3 × 10⁹ ids in nine seconds, and any skip can be outdone so. `aRestartSkipsABillion*` and `aSecondReturn*` check the stated skip. |
| `TwinRestoresTest` | `theUniqueIdsOfTwoRestoresDiffer` passes. The tests of `UUID`s no longer demand that the counters are close, and still demand different random bits. |
| The bare kernels' rig | Every crash now skips. `Leftovers` allows eight skips in memory at each end of a link, and the older ones on disk. `SkipsTest` counts those exactly. |
| `BusyDirectoryTest.aVatInAnotherKernelFindsItToo` (since renamed or removed), `herListHasItToo` | They demanded an order that a name cannot carry, and that was never promised. Three tests check the manual's rule: a lookup or a list can pass a creation only until that is answered. |

`SkipsTest` has the handed-back reference, and the bound on rows. Both of its handed-back cases fail if the sender forgets its skips and the kernel's own link does not skip.

Once, the links of this release and of 0.5.0 were run against each other in one process. Each end was reopened at random on either release, after restarts and overrides, with up to 89% of packets lost, and half of the runs were raised midway.
In 3,000 runs, all 2.7 million frames arrived once and were acknowledged.

## Second reading

This was an independent reading, by a model. It also covers [moved failures](../bugs/failure-stays-behind-a-move.md), [draining](abandoning.md#draining-before-repairing) and [frames that name nothing](impossible-frames.md).

| Found | Result |
|---|---|
| The stop at a frame that names nothing spread one kernel's loss to a sound one. | The stop is taken out. |
| A missing stretch was read back as a skip if its length was a multiple of 2³⁰, so its frames were acknowledged and never run. Skips of any length made that possible, about once in 10⁹ gaps that hold one. | Its key now says that it is none. `GapsTest` |
| The ninth skip lets a call run without the lost one before it. | Every skip is now kept. |

| Row that left without a fix | Verdict |
|---|---|
| An answer that only the lost kernel had, and the rest of a stream | Agreed. Every copy is destroyed, and the failure is `UNKNOWN`. |
| Ids after every copy of a commit is lost | Agreed. No skip passes every count, and a folder cannot show that it was returned to before. |
| Two restores | Agreed. They share nothing, so only chance can part them. |
| Link positions after a second return, or 2.7 × 10¹¹ lost frames | Agreed, for the same reasons as ids. The manual now names the second return. |
| Link positions after eight further skips | Not agreed. It has been fixed since. |
| Failures that have no single vat | They are lost only with the kernel that lists them. The failure model now says so. |
| A lookup can pass a creation that has not been answered | Agreed that it is no bug. Text carries no fence, and the result of `create` does. |

The changed tests are as strict, with two remarks. `Leftovers` allows eight skips for each link, which the design needs, and still fails on a missing stretch.
`StoreTest.aRestartSkipsAll*` (since renamed or removed) went with its row. The checks of `Census.anomalies` are back.

Two runs of `--spread --abandon` never removed their lost nodes, and both were faults of the simulated operator. With seed 78000086 it did not vouch for a move's empty newcomer, which `override` now demands.
With 81000137 it vouched for every member, and one was removed before the request arrived.
With 83000016 the run waited for a moment with every replica sound, while it went on stopping kernels with injected errors. It now suspends those for the second half of that wait, whose limit is unchanged.
