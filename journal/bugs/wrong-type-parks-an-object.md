# A caller's promise of the wrong type parked an object for everyone

**How it showed.** A caller passed a reference for a `Promise<Long>`, or its callback answered with text. The step's `get()` threw, the step was parked, and its object served nobody.

**Cause.** The error was taken for a bug in the program. But a call cannot check a promise that it is given, and no upgrade could read that value.

**Fix.** `get()` throws a `Failure`, which fails only that step. Its certainty is `UNKNOWN`, because the call that it stands for did return.
At first `succeeded()` and `failure()` said so too, which [was undone](succeeded-read-the-value.md).
A value of the right kind that this version cannot read, such as a new constant, still parks the step while another version of the program may exist, and always on the class path.

A promise's value does not say who resolved it. So a caller's number that is too large looks just like the answer of a version that has widened that type, and the class path keeps no list of versions to rule that out.
Failing the step would lose the rest of work that has taken effect, and parking loses nothing, so that stays open.

**Cost.** Some results of another version [fail their step](results-that-stay-misjudged.md), where they waited for an upgrade.

**Replaced** by [parking the step alone](../design/unreadable-results.md).

Found by: an independent review of cedfcb98, by models.
