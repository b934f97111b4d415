# Calls behind a refused request failed with the wrong cause

**How it showed.** A request was refused with `KeyReused`. Calls that were already pipelined on its result failed with `IllegalAct`, and so did a call that only passed that result. Made a moment later, the first fail with `KeyReused`, and the second is delivered.

Found by: an independent tester (a model), on real nodes.

**Cause.** The kernel makes none of a refused request's results, so the later requests mention names that the client does not hold.

**Fix.** The client gives such a refusal the first cause.

The call that only passes the result is still refused, as not run, and `saved()` says so. The client cannot send it again, since later calls have run by then.
The kernel would have to make and count a refused request's results, which changes the protocol, and that was not tried.

**Cost.** None.

**Later.** The kernel now [makes those results](../design/keyed-requests.md#the-design), and the call is delivered.

**Tests.** `BehindRefusalsTest`.
