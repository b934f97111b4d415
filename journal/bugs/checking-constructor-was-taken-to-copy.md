# A constructor that only checks was taken for one that copies

Found by: an independent test of [the fix for harmless drains](harmless-drain-was-refused.md). No release had it.

**How it showed.** A turn took a batch out of a row, and sorted it. It failed with `UnsavedChange` if the row's record had a constructor.

**Cause.** Any constructor was thought to copy its collections, which hides which copy was put.

**Fix.** None: it is a known issue. Making the record again from its own components was tried, to see whether it keeps them. But a constructor that sorts a copy of only an unsorted list then passed for one that checks, and a payment to oneself lost its debit in silence. A needless refusal is the lesser harm.

**Test.** `UnsavedChangesTest.aBatchThatWasTaken*`.
