# Calls through the gateway can wait for each other for ever

Found by: an independent test of the clients and the web port.

**How it showed.** A call that waited for an argument held back what that argument needed: a later call on the same reference, a callback's answer that passed the reference, or another call to the same JavaScript object. None ever settled.

**Cause.** The gateway replaces a promise by its value, and must keep E-order meanwhile. It could not see what a promise depends on.

**Fix.** While an answer or a call to JavaScript is held back, the gateway asks its kernel which promises that call's reply names. It knows by itself which results are pipelined on those, 32 deep. If the call that holds it back waits for one of them, that call fails with `Cycle`, as `NOT_RUN`, and the rest go on in order.
The question needs version 5. It is no field of the call's event, since events are saved, and clients of 0.4.0 read them too.

**Not chosen.** Ending a session once a call had held another back for 60 seconds was tried and undone: it cut sessions whose argument was merely slow. Letting the held one pass would break the order.

**What is left.** A ring through a vat's step or resolver. For a step, the search would have to follow waits across kernels, as only the operator's tools do.
For a resolver no search can help. After `play.add(play.held()); play.f()`, either `f` decides the promise, or another caller will in an hour. Every node holds the same until `f` has run, and it must follow `add`.

**Tests.** `rings.test.js`. The marked ones among `GatewayIT.aCallWhoseArgumentWaitsFor*` show what is left.
