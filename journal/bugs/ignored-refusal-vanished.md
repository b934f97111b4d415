# A refused call vanished if its result was ignored

**How it showed.** A call that was too large returned a promise, which the caller ignored. It never ran, nothing threw, and `vatline failures` was empty, from Java and from JavaScript.

Found by: an independent tester (a model), on real nodes.

**Cause.** The kernel makes no result for a request that it refuses, so it never heard that nobody had looked.

**Fix.** The client remembers such results. When one is let go unseen, or the client closes, it sends a one-way call that fails in the same way. Having the kernel list every refusal would also have listed those that were handled.

**Cost.** None. A process that dies between the refusal and that call leaves only the warning in its own log.

**Test.** `CloseTest.aRefusedCallIsListedIf*`.
