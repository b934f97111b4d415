# A refused call vanished if its result was let go at once

**How it showed.** JavaScript sent a call that was too large, and disposed of its result. It never ran, and `vatline failures` was empty. So it was in Java with `release`. If the gateway itself refused the call, it did not matter when the result was let go.

Found by: an independent tester (a model), on real nodes.

**Cause.** The client listed a refusal only if its result was still held and unseen. One that had been released was not, and a call that was never sent was never marked as unseen.

**Fix.** Both are listed.

**Cost.** None.

**Test.** `CloseTest.aRefusedCallIsListedIf*`, and `GatewayMemoryIT.aKeyedPostLargerThan*`.
