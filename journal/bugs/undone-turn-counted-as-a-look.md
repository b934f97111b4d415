# A turn that was undone counted as a look at a failed result

Found by: an independent tester (a model), on real nodes.

**How it showed.** A turn saw that a payment had failed, booked a refund, and threw for another reason. When the vat let the result go, the failure was not listed, and its kept call was deleted.

**Cause.** The look was noted before the kernel knew whether the turn took effect.

**Fix.** It is noted when the turn is saved. A turn that fails with no effect has looked only if it fails with that same failure.

**Cost.** A turn that looks, changes nothing and returns another failure does not count as a look either.

**Test.** `UndoneLooksTest`.
