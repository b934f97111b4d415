# `once` refused the same block if it made a promise of the same completion stage

**How it showed.** The block was `() -> account.depositLater(client.promise(cents))`, with one future for `cents`. Its second attempt in the same process failed with `KeyReused`.

Found by: an independent tester (a model), on real nodes.

**Cause.** Within a process, the client's own promises are compared by identity, and each attempt made a new one.

**Fix.** Promises of one stage count as the same.

**Cost.** One weak reference for each stage.

**What stays.** A new stage, a `newPromise()` or a new listener in each attempt is still another request, and the manual now says so. To let those match would give a deposit of a future 999 the answer of a future 200.

**Test.** `OnceTest.promisesOfOneStage*`.
