# Paused vats with mail used up their kernel's thread

**Showed.** In the simulator, 20,000 paused vats with a call each took 137 ms of processor time and 55 syncs for each simulated second. 150,000 took 1,770 ms and 425 syncs.
On real nodes, 100,000 cost most of a core.

**Cause.** Each looked again every 750 ms, by a saved alarm.

**Options.**
- Keep the vats in memory, with a slow alarm for a new leader. Rejected: a `resume` soon after a failover would wait for that alarm.
- A new kind of row. Rejected: it would wait for a cluster version.
- Use the rows by which a new leader already wakes the vats that wait for the time. Chosen. Release 0.6.0 wakes those too.

**Fix.** `PausedVats` keeps them in memory, and each has one such row. The kernel compares the pauses at least four times a second, and after a change
looks at 128 vats in each step.

**Costs.** A new leader wakes all of them in its first batch.

**Test.** `PauseTest.pausedVatsWithMailWriteNothingWhileTheyWaitAndANewLeaderResumesThem`.

Found by: a review of the design.
