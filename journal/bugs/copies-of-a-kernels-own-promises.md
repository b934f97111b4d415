# A turn within the limit on copies filled the heap, if the promises lived in its own kernel

Found by: an independent tester (a model), on real nodes.

**How it showed.** A turn passed a settled list of 1,000 unresolved promises in 835 calls, just within the limit at 512 MiB. Their owner was in the same kernel, and two leaders in turn ran out of heap. With 650 calls a leader did too, and 520 worked.

**Cause.** The limit had been measured with promises of another kernel, where each copy's watch only waits in the outbox. In its own kernel the watch arrives at once, so the same batch holds the place's watcher too.

**Fix.** Such a copy counts 1,000 bytes and not 600. So does that of a promise which the turn has just made.

**Cost.** The limit goes by the worst placement, so it refuses some turns that would fit. Before there was a limit, 1,300 such calls took 4 s and 1,700 took 39 s when the owner and the recipient were each in another kernel. Over 838 are now refused.

**Test.** `TurnSizeTest.anUnresolvedPromiseWeighsMore*`.
