# Held requests blocked the call that would have let them go

**How it showed.** Keyed requests that waited for a promise filled the limit on unsaved bytes. The call that would have decided that promise then blocked, for ever. A request also waited for ever for a promise of the program's own, if that was resolved to one of the request's targets.

**Cause.** Held and ordinary requests shared one limit, though only ordinary ones are sure to drain. And a decision that passes a target must follow the calls on it.

**Fix.** Held requests have a limit of their own. Only the loop knows whether a request must be held, so a sender is slowed afterwards: past the limit it waits until its request gets by, or there is room.
A request fails with `Cycle` if the only decision of its promise waits behind it. Any other request that has waited for a minute is logged, with its key and its promises. From version 5 both apply only to repeats, since a first request is [sent early](../design/early-requests.md).

**Cost.** A client can have about twice `withUnsavedBytes` in memory.

**Tests.** `HeldRequestsTest.thoseThatFillTheLimit*` (since renamed or removed), `theirProducerIsStillSlowed` and `atVersionFourItFails*`.

Found by: a model that read the code.

**Later.** [`once` now waits in its caller](../design/once-waits.md), which ended held requests and replaced their tests.
