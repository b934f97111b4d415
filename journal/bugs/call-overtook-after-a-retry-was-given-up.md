# Giving up a retry lost or reordered the calls behind it

Found by: reading the fix for an earlier overtaking, and two independent tests of keys.

**How it showed.** A key's first request waited in the cluster for a promise. Its retry held up an answer for a minute, and failed, with the calls behind it. The answer then succeeded, though its method's payment was among those. The next call on the target ran before the first request.

**Cause.** The retry, held in the client, is all that keeps later calls behind the first request. A timeout stood in for that request's end.

**Fix.** Nothing is given up. The client cannot tell a slow promise from one that needs the answer, so something must yield after a minute. All four choices were built, and an independent test broke each of the first three.

| After a minute | What happened |
|---|---|
| The retry and the calls behind it fail | The bug above, with no fault. |
| Only those calls fail | They were still lost, with no fault. |
| All wait on | A published object's answer that the first request needed waited for ever, and again after each restart. |
| **The answer passes** | Everything runs, in order, unless the client crashes first. 0.4.0 let it pass at once. |

A retry also holds back nothing on the handles that its first request has called itself.

**Cost.** That crash loses the calls, which is a known issue. A program whose retry needs an answer still pays the minute.

**Test.** `EarlyRequestsTest`, from `theyAllRunInOrder*` to `aWaitForRoomBehind*`.

**Later.** [`once` now waits in its caller](../design/once-waits.md), which ended held requests and replaced their tests.
