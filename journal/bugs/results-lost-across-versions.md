# A result that another version meant failed its step, which was then gone

**How it showed.** A deposit succeeded, and its step ran after an upgrade or a rollback that could not read the result: a type had been widened or changed, a constant removed, or a constructor made stricter.
The step got `WrongType` and was used up, with nothing parked or listed. cedfcb98 had parked it. Under load, an ordinary upgrade that widened a result did that to 13 deposits.

Found by: an independent tester (a model), on real nodes.

**Cause.** [The fix for a caller's promise of the wrong type](wrong-type-parks-an-object.md) took it that the newest version can read all that earlier ones meant, and that no version turns one kind of value into another.

**Fix.** A deployed program's step now records the version that saved it. An unreadable result fails the step only if that version still runs, and no other can have run since. Otherwise the step is parked.

| Rejected | Why |
|---|---|
| Mark the values that clients write | A client can pass another vat's result of the wrong type. |
| Park in every program that was ever upgraded | Any caller could again park nearly any object. |

**Left open.** [Some results are still misjudged](results-that-stay-misjudged.md).

**Cost.** Four bytes for each step of a deployed program. A caller's wrong value parks a step that has waited through an upgrade.

**Replaced** by [parking the step alone](../design/unreadable-results.md).
