# Calls through the gateway can wait for each other for ever

Found by: an independent test of the clients and the web port.

**How it showed.** A call that waited for an argument held back what that argument needed: a later call on the same reference, a callback's answer that passed the reference, or another call to the same JavaScript object. None ever settled.

**Cause.** The gateway replaces a promise by its value, and must keep E-order meanwhile. It cannot see what a promise depends on inside the vats.

**Not fixed.** Ending a session once a call had held another back for 60 seconds was tried and undone. An independent test showed that it cut every call of a session whose argument was merely slow, and the gateway cannot tell that from a cycle. Failing only the waiting call would let a long failover drop one call and run later ones. Letting the held call pass would break the order.

**Tests.** `GatewayIT.aCallWhoseArgumentWaitsFor*`, which are expected to fail.
