# A poll of a paused subscriber never ended

**Showed.** After `pause '*'`, a poll with a `wait` of 2 s had no answer after 90 s. `vatline services` said that the service did not answer, and `services set` timed out.

**Cause.** A service is a vat, so a pause stops all its turns. A poll awaits an exchange that is under way, and nothing limited that.

**Fix.** A poll fails with `Timeout` ten seconds after its `wait`. That also covers a subscriber whose kernel has no leader.

**Left.** [Commands for a paused service](a-paused-service-could-not-be-changed.md) have their own page.

**Test.** `EventsIT.twoHoldersApproveAndOnlyAnAuditorReadsTheStory`.

Found by: two independent tests.
