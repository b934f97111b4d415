# A poll of a paused subscriber never ended

**Showed.** After `pause '*'`, a poll with a `wait` of 2 s had no answer after 90 s. `vatline services` said that the service did not answer, and `services set` timed out.

**Cause.** A service is a vat, so a pause stops all its turns. A poll awaits an exchange that is under way, and nothing limited that.

**Fix.** A poll fails with `Timeout` ten seconds after its `wait`. That also covers a subscriber whose kernel has no leader.

**Left.** A paused service still cannot be described or changed. The plan is that a pause stops only its attempts, by the `isHeld` that a restored cluster uses,
with quick ticks until the resume. That has not been built. `LanesFromBeforeTheRaiseTest` holds a raise open with a paused service, and would need another way.

**Test.** `EventsIT.twoHoldersApproveAndOnlyAnAuditorReadsTheStory`. `PauseTest.aPausedServiceCanBeDescribedAndChanged` is expected to fail.

Found by: two independent tests.
