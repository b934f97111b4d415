# JavaScript's `resolve` was answered before it was saved

**How it showed.** On a node that was cut off, `await answer.resolve("approved")` succeeded at once. The node restarted, and the vat got `ResolverDropped`.

Found by: an independent tester (a model), on real nodes.

**Cause.** The gateway answered as soon as it had queued the decision.

**Fix.** It answers when the decision is saved, or with its refusal.

**Cost.** That answer takes a commit.

**Test.** `order.test.js`: "a decision is answered only once it is saved".
