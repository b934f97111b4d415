# An answer waited for a request that needed it

**How it showed.** `payee = hub.choose(picker); once(ledger.payTo(payee))` hung if the picker made a plain call on the ledger, or if the pool thread that sent the `once` completed the picker's stage. And a method's `once` on the promise that it returned failed with `Cycle`.

**Cause.** [An earlier fix](answer-overtook-a-held-request.md) made an answer follow its method's held plain calls, and all that the deciding thread had sent. The decision of a returned promise followed them too.

**Fix.** An answer follows only its call's keyed requests, and goes after whatever leaves with them. The rule about the deciding thread is gone. A returned promise's decision follows only the requests that were sent after the answer, and do not wait for it.

**What cannot be fixed.** A crash can lose a held request from the thread that completes a stage, or a plain call behind an unrelated one. Say a pool thread sends `x = bank.f()` and `once(k, ledger.g(x))`. It then completes the stage, or the method calls the ledger and returns. In one history `f` is slow, and the answer should wait. In another `f` waits for the answer, which must go. The client sees the same in both.

**Tests.** `HeldAnswersTest.itPasses*`, `itsRequestsMayWait*` and `requestsOnThePromise*`.

Found by: an independent test of that fix, by a model.
