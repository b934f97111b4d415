# One wrong clock emptied the archive

**Found by** an independent test of 0.6.0, on real processes.

**How it showed.** The archiver's date was a month ahead for ten seconds, and all cuts but the last were deleted, in 2 of 2 runs. With a date that was an hour ahead and then set right, `--at latest` restored a total of 1 for 101, in 3 of 3.
Another test passed the time that `export` had printed to `--at`, and got the cut before, which lacked a confirmed credit.

**The cause.** The archiver took names, intervals and the horizon of pruning from its own date. A cut had two times: its name had its end, and its manifest its start. By reading, each node also took the archive's age from its own clock, and the least age counts,
so one slow clock hid a gap.

**The fix.** [The archiver goes by the cluster's time](../design/archive-time.md), which lists the options. Intervals are on the steady clock, and nodes age a cut by the cluster's time. Unpacking gives the backup the time of the cut's name, so old archives have one time too.

**Tests.** `ArchiveTimeTest`.

**What the first fix broke.** It followed every leap of the cluster's time. In an independent test the nodes' clocks went back an hour, each cut was named a millisecond after the last, and `--at` restored a payment made 4 s after the time given.
After a leap of a month ahead, `--at` would have given one old cut for that month. The archiver's date now decides whether a leap is followed. The test is `aLeapOfTheNodesClocksMovesNoCut`.
