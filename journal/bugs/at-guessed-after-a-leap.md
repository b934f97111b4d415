# `--at` guessed after all the clocks had leapt

**Found by** an independent test of real nodes with shifted clocks.

**How it showed.** After a leap of an hour back, `--at` gave a cut with a payment that was made 4 s after the time given. After a leap of a month ahead that was undone, every time of that month gave the cut from before the leap.
With `--keep 60s`, one leap ahead deleted all earlier cuts but one. An archiver [outvotes a leap of the nodes alone](../design/archive-time.md), so this was left for when its own date leaps too, or it starts during the leap.

**The cause.** A cut is named after every earlier one, so once the clocks have gone back the names are a millisecond apart. `--at` took them for times. Pruning counted a leap as five minutes of cuts.

| Option | Verdict |
|---|---|
| Never follow a leap back | An archiver that began by a clock that was ahead would name every cut late, and `--at` would silently give older cuts. |
| Choose by the time that the clocks showed | That is right after a leap ahead that is undone, and wrong after a leap back. The archive looks the same after both. |
| Refuse every time before a run of such names | One leap would spoil the whole week before it. |
| **Refuse the times that the clocks went back over, up to the next cut with a true name** | Chosen. `latest` and a cut's exact time always work, and the refusal names some. |

To know how far back the clocks went, a cut's manifest now has the time that they showed. Unpacking already replaced that field with the name's time, so no form changes. Choosing reads two objects for each such run at or after the cut.

Pruning now counts a cut as one `--cut-every` at most. An archiver that cuts less often than it should keeps more. A chain with no cut must also have begun before every cut that stays.

**What is left.** A cut's time is what the clocks showed. If all of them are wrong and no cut falls before an earlier one, nothing in the archive shows it.

**Tests.** `ArchiveTimeTest.aTimeWithinALeapOfAllTheClocksIsRefused`, `timesOutsideALeapOfAllTheClocksSelectTheirCuts` and `aLeapOfAllTheClocksDeletesNoCutThoughLittleIsKept`.
