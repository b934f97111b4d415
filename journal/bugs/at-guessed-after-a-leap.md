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

Pruning now counts a cut as one `--cut-every` at most. An archiver that cuts less often than it should keeps more.

**What is left.** A cut's time is what the clocks showed. If all of them are wrong and no cut falls before an earlier one, nothing in the archive shows it.

**Tests.** `ArchiveTimeTest.aTimeWithinALeapOfAllTheClocksIsRefused`, `timesOutsideALeapOfAllTheClocksSelectTheirCuts` and `aLeapOfAllTheClocksDeletesNoCutThoughLittleIsKept`.

## What an independent test of that fix found

**Two archivers hid a leap.** Each lists the cuts before it marks, so two that overlap both take the last name plus a millisecond. A run went on only over gaps of exactly one, so the second of the pair was not checked, and `--at` gave a cut with a call made 2 s after the time given (2 of 2 runs). A run now includes equal times. The chosen cut's own manifest is also read, which covers a late cut whose neighbours were deleted, and costs one more object. Tests: `ArchiveTimeTest.twoArchiversThatGiveTheirCutsOneTimeHideNoLeap` and `aCutThatWasNamedLateIsInDoubtThoughItsNeighboursAreGone`.

**A full store was never freed.** The fix had also kept a chain with no cut until it began before every cut that stays. A store that unfinished copies have filled takes no cut, so that never came: with `--keep 5s` there was no cut after 280 s, where 0.6.0 cut again within 7 s. That rule is undone, and such a chain is old after `--keep` again. A leap ahead can so cost another archiver its unfinished copy, which it notices and makes anew. Watching such chains by the steady clock would spare that copy, but needs a new table. Test: `StoreTroubleTest.aStoreThatAnUnfinishedCopyHasFilledIsFreedThoughNoCutIsMade`.

**A damaged later cut blocked an earlier time.** Choosing opened both ends of every later run, so after a step of 4 s back, one damaged cut failed `--at` of a time 20 s before the step (2 of 2 runs). It now takes the first cut from each end that opens. If none does, nothing shows how far the clocks went back, so it refuses and names the exact time to give. A store that fails is still an error. Test: `ArchiveTimeTest.damagedCutsFromAfterALeapBlockNoEarlierTime`.
