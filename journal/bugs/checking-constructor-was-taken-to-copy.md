# A constructor that only checks was taken for one that copies

Found by: an independent test of [the fix for harmless drains](harmless-drain-was-refused.md). No release had it.

**How it showed.** A turn took a batch out of a row, and sorted it. It failed with `UnsavedChange` if the row's record had a constructor.

**Cause.** Any constructor was thought to copy its collections, which hides which copy was put.

**Fix.** A deployed record is marked if its constructor's bytecode assigns no parameter that could hold a collection, and gives each to its field. A collection that such a record no longer has may be changed after the put.
A change before the put is judged as it was.

Making the record again from its own components was tried first, to see whether it keeps them. But a constructor that sorts a copy of only an unsorted list then passed for one that checks, and a payment to oneself lost its debit in silence.

**Tests.** `UnsavedChangesTest.aBatchThatWasTaken*`, `aPaymentToOneself*`, `PlainRecordsTest`. `soMayOneFromARecordThatCopies` is expected to fail.

Release 0.6.0 replaced this fix with [a rule that compares no items](../design/copies-of-a-row.md).
