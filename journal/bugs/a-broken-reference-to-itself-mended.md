# An object's broken reference to itself mended without `renew`

Found by: an independent tester (a model), on real nodes.

**How it showed.** An object kept itself in a field. A cut refused `open()` on that reference. Once the backlog had drained, `deposit()` ran on it.

**Cause.** The break is kept in the c-list's entry. An object's mention of itself is not counted, so that it can be collected. The entry retired, and the next send made a whole one.

**Fix.** When a broken entry retires, and its object has saved a mention of itself, the failure moves to the object's export row. The vat's next entry takes it back.
An object that drops the field is whole again, as for any reference that is let go. Keeping the break for every object would have left a plain `export(this)` broken for good after one cut.

The export row notes whether one of the object's rows has mentioned it. Earlier builds noted only that a row had mentioned some name, so such an object's rows are searched when its broken entry retires,
and the answer is saved. One retirement reads at most 10,000 rows or 4 MiB. If that does not settle it, the break is kept, and the search goes on each time that the reference is tried.
Taking every such object for one that holds itself would have left `export(this)` broken for good, and a migration on opening would have read every row of the cluster for the sake of a rare cut.

**Costs.** The export row can end in a failure, and has two more values for its rows' history. An object that has ever put itself in a row stays broken until `renew`.
An old object that has not, and whose tables hold references, is refused once more for each page of the search, unless it calls `renew`.

**Test.** `CapsTest.aReferenceThatAnObjectSavesToItselfStaysBrokenUntilItIsRenewed` and the four after it.
