# A worker ran more calls at once than its limit

**Found by** an independent test of clients and connectors.

**How it showed.** A worker with a limit of one ran eight methods that ignored their interrupts.

**Cause.** A place was freed when the timeout was reported.

**Fix.** It stays taken until the method returns.

It came back once overruns were reported under every policy, since a worker counted that notice as a call that had ended.

**Test.** `WorkersTest.aStageKeepsItsPlaceWhileOtherLanesHaveCalls` and `ServiceAttemptsIT.aMethodThatOutlastsItsTimeoutKeepsItsPlace`
