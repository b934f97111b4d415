# `services set` did not reach a call that rested between attempts

**Found by** an independent test of clients and connectors.

**How it showed.** A call kept its delay of an hour, and another was posted again after `--attempts 1`.

**Cause.** The delay was only in a timer, and the attempts were counted only as one ended.

**Fix.** The queue saves when each rest began. After a change its ticks go over the resting calls, a page at a time. Timers and hand-outs also check the present policy.

**Test.** `ServicesTest.aChangeOfThePolicyReachesCallsThatRest`
