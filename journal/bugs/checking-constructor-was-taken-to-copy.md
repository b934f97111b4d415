# A constructor that only checks was taken for one that copies

Found by: an independent test of [the fix for harmless drains](harmless-drain-was-refused.md). No release had it.

**How it showed.** A turn took a batch out of a row, and sorted it. It failed with `UnsavedChange` if the row's record had a constructor.

**Cause.** Any constructor was thought to copy its collections, which hides which copy was put.

**Fix.** The record is made again from its own components, which shows whether it keeps them.

**Test.** `UnsavedChangesTest.aBatchThatWasTaken*`.
