# A paused service could not be listed or changed, and lost a post's answer

**Found by** two independent tests, on real processes.

**How it showed.** `vatline services` waited ten seconds for a paused service and said that it did not answer, and `services set` timed out. A post that was answered with 200 just after the pause began was given up
once the pause had lasted 100 s, so its caller was told `ServiceGaveUp` for a payment that was made.

**Cause.** A service is a vat, and a pause stopped all its turns. The node's worker could not report, and gave up after a minute or two.

**Fix.** The kernel no longer pauses a service's vat, which runs no program. The service itself hands out no call while its name is paused, as in a restored cluster that holds its posts.
While it has calls it ticks four times a second, and so notices the resume. Its backlog's limit does not apply meanwhile, or a pause would turn waiting calls into refusals. No saved form changed.

| Option | Why not |
|---|---|
| Have both commands say at once that the service is paused | It would have to be resumed with its old address. |
| Queue the change, and answer at once | Workers' requests wait ahead of it, so the first posts after the resume would go to the old address. |
| Let the node's worker wait for as long as the pause lasts | The answer would be in one process's memory for all that time. |

**Cost.** A paused service's callers are no longer slowed by it, and its calls count toward its quota. After the resume, new calls are refused until the backlog is below its limit.
A call whose deadline passes during the pause now fails at that time, and no longer at the resume. A node of 0.6.0 that leads the service still stops all its turns.

**Changed tests.** `UnsettledLanesTest`, `LanesFromBeforeTheRaiseTest` and the random runs' `LaneAskingTraffic` paused a service to keep its mail waiting. They now do that with the simulator's `StalledServices`,
and their assertions are the same, but for the words of one notice. `EventsIT` expects a poll of a paused subscriber to get no events, where it got a `Timeout`.

**Test.** `PausedServicesTest`, and `PauseTest.aPausedServiceCanBeDescribedAndChanged`
