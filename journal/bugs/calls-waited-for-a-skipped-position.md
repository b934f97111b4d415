# Calls waited for ever behind one that an override had given up

Found by: an independent test of [skipped positions](a-lost-frame-satisfied-a-new-fence.md).

**How it showed.** A kernel sent a call and passed the reference on. It was then overridden back to before that call, and the kernel that had been given the reference was abandoned.
Later calls on that reference never ran and never failed.

**Cause.** Their fence named a position that the overridden kernel had skipped. A skipped position never passes, and counted as lost only if its sender was abandoned.
Any survivor that had seen the lost commit would have stopped the sender, but the only such kernel was gone. A second cause hid behind the first: a link tells of its skip only with its next frame, and the sender may never send one.

| Option | Verdict |
|---|---|
| Strand behind every skipped position | Rejected. With no abandoned kernel, a witness stops the sender, and an operator may still find the latest folders. |
| **Strand behind one, once some abandoned kernel has been repaired** | Chosen. It needs no new row or frame. |
| Have each link that owes a skip send it at the repair | Not enough. A kernel does not know the links that only its lost commits had used. |
| **Have every host call every other while `abandon` lists names again** | Chosen. The call lists nothing, and a host of 0.6.0 answers it too. |

**Fix.** `Gate.isLost` counts skipped positions. The gate looks for waiting frames at a repair, and when a skip arrives after one. The calls fail with `Stranded`, as `NOT_RUN`.

**Cost.** One small call between every two kernels, each time that `abandon` lists names again: 360,000 on 600 kernels. That has not been timed.

**What failed.** The first version asked whether any kernel had been repaired before it asked whether the position was skipped. That scans rows for each frame, and two of 133 crossed runs read over 3,000 rows in one step.

**Tests.** `OverriddenFenceTest.aCallGetsAnOutcomeIfAnOverride*` was expected to fail, and now passes. `aCallIsStrandedThough*` fails without the hosts' calls.
`statusNamesTheLink*` now looks before the `abandon`, since no call waits after it.
