# An item that was added to a second copy of a row was dropped

Found by: independent tests of [the check of copies](changes-to-copies-were-excused.md) (by a model).

**How it showed.** A turn added a hold to what `get` returned, and then had `update` build a new queue from the old one. It succeeded, and the hold was gone. The other way round, a turn that got a row twice, changed one copy and put a part of it failed with `UnsavedChange`.

**Cause.** Only shared collections, or equal ones, showed which copy a value was made from.

**Fix.** Items show it too, since each reading makes its own. `ItemOrigins` compares them place by place. A copy is watched if it gained an item that is not put while another copy's items are. It is excused if, wherever it changed, only its own items are put.
Small numbers and constants are the same object in every copy, so they count only for the copy that `update` gave.

Watching every change of the other copy would refuse a turn that filters one copy for what is due, and updates the row to the rest. [What is left](../design/copies-of-a-row.md) cannot be decided.

**Cost.** A turn that adds to a second copy for its own use, and rebuilds the row from the first, now fails. It must copy it first, as it had to if the row was changed in place.

**Tests.** `UnsavedChangesTest.aChangeToASecondCopy*`, `theItemsThatArePut*`, `orThatNothingIsLost`.

Release 0.6.0 replaced this fix with [a rule that compares no items](../design/copies-of-a-row.md).
