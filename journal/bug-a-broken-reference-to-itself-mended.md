# An object's broken reference to itself mended without `renew`

Found by: an independent tester (a model), on real nodes.

**How it showed.** An object kept itself in a field. A cut refused `open()` on that reference. Once the backlog had drained, `deposit()` ran on it.

**Cause.** The break is kept in the c-list's entry. An object's mention of itself is not counted, so that it can be collected. The entry retired, and the next send made a whole one.

**Fix.** When a broken entry retires, and its object has saved a mention of itself, the failure moves to the object's export row. The vat's next entry takes it back.
An object that drops the field is whole again, as for any reference that is let go. Keeping the break for every object would have left a plain `export(this)` broken for good after one cut.

**Costs.** The export row can end in a failure, and has one more value for its rows' history: that one has mentioned the object. Rows are not searched. So an object that has ever put itself in a row
stays broken until `renew`, and a row that an earlier build wrote counts only once some row that mentions the object is written again.

**Test.** `CapsTest.aReferenceThatAnObjectSavesToItselfStaysBrokenUntilItIsRenewed` and the two after it. `aReferenceToItselfInARowOfAnEarlierBuildStaysBrokenToo` is expected to fail.
Taking every old row with a reference for such a row would pass it, but would leave `export(this)` broken after a cut for most old objects with a table.
