# A call overtook a request that was sent early

Found by: a review of the change that [sends requests early](../early-requests.md).

**How it showed.** A key's first request waited in the cluster for its target. A retry that had the object itself got `UNKNOWN`, and the next call on that object ran before the first request.

**Cause.** The retry was sent at once, and no fence can name a call that waits in a promise.

**Fix.** The client knows which keys were sent early, and holds their retries until the session says that the first request has gone on. If such a retry is given up, so are the calls behind it.

**Test.** `EarlyRequestsTest.callsAfterARetryFollowAFirstRequestThatStillWaits` and `theyFailWithTheRetryIfThatHoldsUpAnAnswer`.
