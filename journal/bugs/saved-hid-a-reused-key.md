# `saved()` completed for a request whose key had been used for another

**How it showed.** A process used an old key for a deposit of 999 in place of 200, on a promise that had not resolved. `awaitSaved()` returned, though the deposit never ran. Only its result said `KeyReused`.

Found by: an independent tester (a model), on real nodes.

**Cause.** A key kept one sum for a request's data and its objects. So while either request had an unresolved promise, the whole comparison waited, and the request counted as saved.

**Fix.** A key also keeps the sum from before any reference was folded in. A request with other methods or data is refused at once, whatever its promises will resolve to.

**Cost.** A key's row has about ten more bytes. A key that an earlier version saved is compared as before.

**Still open.** If the requests differ only in what an unresolved promise will turn out to be, `saved()` completes, and only the result fails. Until then nobody can tell it from a true repeat.
`saved()` could wait for the comparison, but a program may decide that promise only after `saved()`, and would then wait for ever.

**Later.** [Keyed requests now wait in the client](../design/keyed-requests.md), which ended this.

**Tests.** `OnceTest.savedFailsFor*`.
