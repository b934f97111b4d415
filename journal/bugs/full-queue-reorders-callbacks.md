# Callbacks that waited for a full queue lost their order, and each got a thread

**How it showed.** 300 callbacks each put a number into an `ArrayBlockingQueue` with room for one. All ran at once, on 600 threads.

**Cause.** A `ForkJoinPool` starts a stand-in for a thread that waits for a `Condition`, as it does for one that waits for a future. Any stand-in was taken to mean a wait for a future.

**Fix.** The pool may not grow, so it reports each wait on the waiting thread. Only if the stack shows that a `CompletableFuture` waits do the later callbacks go to a new pool.

**Cost.** A short walk of the stack for each wait. A callback can no longer wait at a queue for something that only a later callback would bring. The manual never allowed that.

**Tests.** `CallbackThreadTest`.

Found by: a model that tried to break earlier fixes.
