# An answer overtook a keyed request that its method had sent

**How it showed.** A worker's method sent `once` on an account that it had just asked for, and returned "booked". The process was killed after the caller had been told. The booking never ran, and the call was not given out again. A published object did the same.

**Cause.** The request [waited in the client](../keyed-requests.md) for its promise. Only work on the same references waited behind it, and an answer is on none.

**Fix.** An answer follows the held keyed requests that were sent for its call. Those are the ones from the method's thread, from callbacks of the client's futures that it made, or with the call's id in their key. Following more [hung sound programs](answer-waited-for-what-needed-it.md).
A worker's attempt does not time out meanwhile.

Following every held request would deadlock ordinary programs: a thread that loops over `x = hub.ask(); once(put(x))` holds requests that need the very answers that would wait for them.

**What is left.** A request from another thread, under a key without the call's id. Take two programs in which, while a stage is open, some thread calls `x = bank.f()` and `once(k, g(x))`, and another completes the stage. In one the method started that thread. In the other it did not, and `f` waits for the answer. The client sees the same in both.

**Tests.** `HeldAnswersTest`.

Found by: an independent test of the clients, by a model.
