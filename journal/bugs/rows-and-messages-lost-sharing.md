# Keeping what rows and messages share changed deployed programs

**How it showed.** A row or a message that holds one list in two places comes back with two lists. A fix listed the shared places after each value, and read rows back on trial, as fields are. Programs that release 0.4.0 ran rightly then went wrong:

- After `deal.open(signers, signers)`, two of the receiver's fields were one list, and it paid nobody.
- A feed's entry or a row with a map and its key set was refused.
- A long list of records no longer fitted in a turn's budget.

Found by: an independent test of that fix (by a model), on real nodes.

**Cause.** The manual says that these values are copied, and programs rely on it. Nothing in a value tells one that wants two lists from one that wants one.

**Fix.** It is undone. Calls and results should give copies in any case, or a caller would decide which of its receiver's fields are one object.

For rows it is a known issue. Keeping their sharing is safe only for jars that are deployed from then on, and kernels would have to be told which those are.

**Tests.** `SentCopiesTest`, `SameAgainTest`, `RandomValuesTest`.

Release 0.6.0 [keeps what a row shares, and refuses ranges](../design/copies-of-a-row.md#sharing-and-views).
