# `once` gave a request the result of another that differed in the client's own promise

**Found by** a review of the journal's admitted costs.

**How it showed.** One process ran `once(key, () -> ann.echo(client.promise(completedFuture(200))))`. The next passed 999 under that key, and was answered 200. So it was with another unpublished object.

**Cause.** Across processes, the kernel took all of a client's own promises and objects for equal.

**Fix.** A promise that the program has decided counts as its outcome. Any other promise, resolver or unpublished object counts as a number that only its process has, and the kernel answers a difference with `KeyReused`, as `UNKNOWN`. See [the design](../design/comparing-requests.md).

**Cost.** Another process's true retry gets `UNKNOWN` if it passes one of those.

**Tests.** `OnceAcrossProcessesTest`, and `OnceTest.theNextProcessCannotCompare*`.
