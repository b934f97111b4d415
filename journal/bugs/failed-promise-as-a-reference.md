# Returning a failure as a reference undid the turn

**How it showed.** A method refunded a payment and returned `Promise.failed(error).as(Account.class)`. The caller saw the failure that was meant, but the refund was gone, and nothing was listed.

Found by: an independent tester (a model), on real nodes.

**Cause.** `as` threw the failure if the promise had no name, and a throw undoes the turn.

**Fix.** In a vat it gives a broken reference. A client has no turn to undo, and there it still throws.

**Cost.** A program that relied on that throw to undo its turn must throw by itself.

**Test.** `SettledPromisesTest.aFailureThat*`.
