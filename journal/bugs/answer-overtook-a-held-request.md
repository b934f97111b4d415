# An answer overtook a keyed request that its method had sent

**How it showed.** A worker's method sent `once` on an account that it had just asked for, and returned "booked". The process was killed after the caller had been told. The booking never ran, and the call was not given out again. A published object did the same.

**Cause.** The request [waited in the client](../design/keyed-requests.md) for its promise. Only work on the same references waited behind it, and an answer is on none.

**Fix.** From version 5 an answer follows all the requests before it, and those are [sent early](../design/early-requests.md) for it.

The first fix guessed which requests belonged to a call, by their thread and their key. It left four ways to lose one, and [hung sound programs](answer-waited-for-what-needed-it.md).

**Tests.** `HeldAnswersTest` (since renamed or removed) and `EarlyRequestsTest`.

Found by: an independent test of the clients, by a model.

**Later.** [`once` now waits in its caller](../design/once-waits.md), which ended held requests and replaced their tests.
