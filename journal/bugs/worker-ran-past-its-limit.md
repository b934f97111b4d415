# A worker ran more calls at once than its limit

**Found by** an independent test of clients and connectors.

**How it showed.** A worker with a limit of one ran eight methods that ignored their interrupts.

**Cause.** A place was freed when the timeout was reported.

**Fix.** It stays taken until the method returns.

**Test.** `ServiceAttemptsIT.aMethodThatOutlastsItsTimeoutKeepsItsPlace`
