# A call overtook a request that was sent early

Found by: a review of the change that [sends requests early](../design/early-requests.md).

**How it showed.** A key's first request waited in the cluster for its target. A retry that had the object itself got `UNKNOWN`, and the next call on that object ran before the first request.

**Cause.** The retry was sent at once, and no fence can name a call that waits in a promise.

**Fix.** The client knows which keys were sent early, and holds their retries until the session says that the first request has gone on. If such a retry is given up, so are the calls behind it.

**Test.** `OrderBehindEarlyRequestsTest` and `theyFailWithTheRetryIfThatHoldsUpAnAnswer`.

**What that missed.** An independent test of the fix on real nodes found three more ways.

- Releasing the promise settles it in the client, which then forgot the key. It now keeps the key's hash, as it does for an earlier process's: `theyFollowItThoughItsPromiseIsReleased`.
- The refusal stopped at a `room`, and the calls behind that were sent. It now goes on through it: `aCallBehindAWaitForRoomFailsWithTheRetry`.
- A call that is sent after the retry was given up has nothing to wait behind. This is open: `aCallAfterARetryWasGivenUpDoesNotOvertakeTheFirst`. The retry would have to keep its place after it has failed. That has not been tried.

A decision that was behind the retry is sent once that has failed, so the calls on its promise overtake too. A review of the second case found it. This is open, and needs the same cure: `norDoesACallOnAPromiseWhoseDecisionWasBehindIt`.

**Later.** [`once` now waits in its caller](../design/once-waits.md), which ended held requests and replaced their tests.
