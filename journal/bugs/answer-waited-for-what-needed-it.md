# An answer waited for a request that needed it

**How it showed.** `payee = hub.choose(picker); once(ledger.payTo(payee))` hung if the picker made a plain call on the ledger, or if the pool thread that sent the `once` completed the picker's stage. And a method's `once` on the promise that it returned failed with `Cycle`.

**Cause.** [An earlier fix](answer-overtook-a-held-request.md) made an answer follow its method's held plain calls, and all that the deciding thread had sent. The decision of a returned promise followed them too.

**Fix.** An answer waits for no first request's promises: the request is [sent early](../design/early-requests.md) instead. Narrowing the rules, which was tried first, still hung a method whose own `once` needed its answer.

**Tests.** `HeldAnswersTest.itPasses*` (since renamed or removed), `itEndsThough*`, `itsRequestsMayWait*` and `requestsOnThePromise*`.

Found by: an independent test of that fix, by a model.

**Later.** [`once` now waits in its caller](../design/once-waits.md), which ended held requests and replaced their tests.
