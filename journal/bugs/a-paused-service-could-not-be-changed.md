# A paused service could not be listed or changed, and lost a post's answer

**Found by** two independent tests, on real processes.

**How it showed.** `vatline services` waited ten seconds for a paused service and said that it did not answer, and `services set` timed out. A post that was answered with 200 just after the pause began was given up
once the pause had lasted 100 s, so its caller was told `ServiceGaveUp` for a payment that was made.

**Cause.** A service is a vat, and a pause stopped all its turns. The node's worker could not report, and gave up after a minute or two.

**Fix.** The host refuses a request to describe or change a service whose name is paused, with `ServicePaused`. `vatline services` lists it as paused, at once, and exits with 0. No saved form changed.

| Option | Verdict |
|---|---|
| **Both commands say at once that the service is paused** | Chosen. The promise that a paused vat takes no turn holds for services too. |
| A pause stops only a service's attempts, and its vat goes on taking turns | Built as 49ba83a8e, and undone. It cured all three symptoms. But it broke that promise: callers were no longer slowed, calls filled the service's quota, deadlines expired during the pause, and new calls were refused after the resume. Three tests needed another way to hold a service's mail. |
| Queue the change, and answer at once | Workers' requests wait ahead of it, so the first posts after the resume would go to the old address. |
| The node's worker waits for as long as the pause lasts | Not built. It would keep a post's answer, but only in one process's memory. |

**Left.** A paused service must be resumed with its old address before it can be changed. A pause of over a minute still drops the answer to a post that was under way.

**Test.** `PauseTest.requestsToDescribeOrChangeAPausedService*`. `aPausedServiceCanBeChanged` is expected to fail.
