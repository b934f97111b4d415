# The console showed a finished keyed call as waiting

Found by: an independent test on real nodes.

**How it showed.** Two of six traced POSTs with keys were "still waiting" 20 s after their answers.

**Cause.** A shard's first key sets the timer that sweeps its keys. The turn's span listed that step as work that the call had left, and the timer lasts for as long as a key. Any lasting timer of a host did the same.

**Fix.** A host's timer is no part of the call that set it, as it already had no caller. A call that a host does put off is still seen to wait, by its promise.

**Test.** `TracingTest.aKeyedCallsTraceEndsThoughItsShardSetATimerToSweepKeys`.
