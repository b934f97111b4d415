# A call overtook an early request after its retry was given up

Found by: reading the fix for an earlier overtaking.

**How it showed.** A key's first request waited in the cluster for a promise. Its retry held up an answer for a minute, and failed. The next call on its target then ran before the first request.

**Cause.** The retry, held in the client, is all that keeps later calls behind the first request. Giving it up removed that.

**Fix.** Such a retry is never given up, since no answer waits for it. Only the calls and decisions behind it fail, and a decision that fails breaks its promise. A wait for room holds up no answer.

**Cost.** Each later call on that target waits for the first request too, or holds up an answer for a minute and fails.

**Test.** `EarlyRequestsTest.aCallAfterThoseHaveFailed*`, `norDoes*`, `aWaitForRoomBehind*`.
