# Callers that were each within the hard cap lost calls to a service

**Found by** an independent reading of the services' code, and then shown in the simulator.

**How it showed.** Forty clients each sent one call, of under half the hard cap. Some failed with `ResolverDropped`.

**Cause.** A lane passes each call to its queue, on the one connection that the service has to its own kernel. All the callers together cut that. The lane then renewed it, so later calls could run past the gap.

**Fix.** A service's turns are never cut, like a host's. They are still slowed, and calls that wait for a lane count against their own senders.

**Test.** `WorkersTest.callersThatAreEachWithinTheHardCap*`
