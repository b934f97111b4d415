# A broken reference to itself mended as it left its field

Found by: an independent check of the record of random programs, on real nodes with a tiny hard cap.

**How it showed.** An object kept itself in a field, and a cut refused a send on that reference. A later turn cleared the field and gave the reference to a step. The step's sends on it ran, with no `renew`.
The same happened if the turn moved it to a row or a new object, or returned it.

**Cause.** Such a break [rests in the object's export row](a-broken-reference-to-itself-mended.md), and was forgotten as soon as the fields were saved without the reference.
A turn's own fields are saved before its rows, steps, new objects and result, so those got a whole entry.

**Fix.** Saving those fields moves the break back to an entry of the c-list. That retires at the end of the step unless something mentions it, so one rule decides whether any reference has been let go.

**Cost.** One short-lived entry, in a turn that drops a broken reference to its own object. No format changes. A leader of 0.4.0 still forgets the break.

**Test.** `CapsTest.aCutReferenceStaysBrokenIfOneTurnMovesItOutOfItsField` and `aCutReferenceIsPassedOnAsBrokenByTheTurnThatLetsGoOfIt`.
