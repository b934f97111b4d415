# A change to a row's copy was lost after that copy had been drained

Found by: an independent test of [the fix for harmless drains](harmless-drain-was-refused.md), on real nodes. No release had it.

**How it showed.** A turn got an account, drained its queue, and updated the row to match. It then added a hold to its copy. The turn was confirmed without the hold.

**Cause.** A copy whose changes were all in what was put was never looked at again.

**Fix.** Only those changes are excused. The copy is watched as it is from then on.

**Test.** `UnsavedChangesTest.aCopyThatWasDrainedIsStillWatched`.

Release 0.6.0 replaced this fix with [a rule that compares no items](../design/copies-of-a-row.md).
