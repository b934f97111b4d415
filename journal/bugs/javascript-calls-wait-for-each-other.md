# Calls through the gateway could wait for each other for ever

Found by: an independent test of the clients and the web port.

**How it showed.** A call that waited for an argument held back what that argument needed: a later call on the same reference, a callback's answer that passed the reference, or another call to the same JavaScript object. None ever settled.

**Cause.** The gateway replaces a promise by its value, and must keep E-order meanwhile. It cannot see what a promise depends on inside the vats.

**Fix.** A session ends with `ConnectionCut` once a call has held another back for 60 seconds with nothing before it moving. Failing only the waiting call was rejected: a long failover would then drop one call and run later ones. Letting the held call pass would break the order.

**Cost.** A session is also cut if such an argument is merely that slow. A wait that holds nothing back has no limit.

**Tests.** `later-argument.test.js`.
