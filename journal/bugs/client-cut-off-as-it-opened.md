# A client that was cut off just as it opened lost its session

**How it showed.** A client connected, and was cut off before its first acknowledgement. After 30 seconds it got `SessionEnded`, where others have ten minutes.

**Cause.** The kernel [ends such a session early](empty-session-stayed.md), and cannot tell its client from one that has left.

**Fix.** Such a session has nothing but its leases. From version 5 the kernel keeps those in one row for the rest of the lifetime, and starts the session again if its client returns. Clients of 0.4.0 gain too.
The client could not open a new session by itself: it may have sent requests, and does not know that none was saved.

**Cost.** That row, and the leases' serial numbers are not lent again.

**Tests.** `TakeOverTest.aClientThatIsCutOff*`, `whatAClientSendsWhileItIsCutOffRunsOnceEvenUnderAnotherLeader` and `anUnnamedSessionWhoseClientIsCutOffExpires`.

Found by: a model that read the code.
