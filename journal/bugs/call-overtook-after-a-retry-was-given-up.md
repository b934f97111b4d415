# Giving up a retry lost or reordered the calls behind it

Found by: reading the fix for an earlier overtaking, and two independent tests of keys.

**How it showed.** A key's first request waited in the cluster for a promise. Its retry held up an answer for a minute, and failed, with the calls behind it. The answer then succeeded, though its method's payment was among those. The next call on the target ran before the first request.

**Cause.** The retry, held in the client, is all that keeps later calls behind the first request. A timeout stood in for that request's end.

**Fix.** Nothing is given up while the first request waits. A retry holds back nothing on the handles that the first has called itself. A first fix kept the retry and failed only the calls, which still lost them.

**Cost.** The client's answers wait as long as the first request does. If that needs one of them, they wait until the client restarts. That is a known issue.

**Test.** `EarlyRequestsTest`, from `anAnswerWaitsForThem*` to `aWaitForRoomBehind*`.
