# One step ran hundreds of small tasks

Found by: the random runs at 69739fe7 (`sim --gathered --seed 293904463`).

**How it showed.** One call of `Kernel.work` read 4,831 rows, where [2,500 are allowed](../design/bounded-steps.md).

**Cause.** No task was large. Soon after a power cut, a leader passed calls down a line of forwarded promises, in tasks of up to about 100 reads each. `work` ended after 4,096 steps, 5,000 changes,
4 MiB or a time limit. A read that finds no row counts toward none of the first three. A real node would have stopped at the time limit, but no time passes during simulated work.

So no real node was in danger. But the kernel's own bound depended on the clock, and the same check had [failed before](one-step-took-many-pages.md) for two other kinds of task.

**Fix.** `work` starts no further task once it has fetched 1,000 rows, of whatever kind the tasks are. Their order is unchanged. The other option was to check each task alone, which would have loosened the check.

That count at first left out the rows that turns read, so a page of 200 copies for the audit log read 3,823 in one step (3 of 1,200 random runs). They count too, which `ManyTurnsTest` checks.

**Test.** `BacklogsTest.aNewLeaderSpreadsManySmallTasksOverSeveralStepsThoughNoTimePasses`, which touched 6,068 rows in one step before. The seed passes at 69739fe7 with this change.
