# Saved calls behind a repeat wait for the next process

**How it showed.** A process repeated a `once`, sent a call behind it, and died with 9,000 other results to come. Both requests' targets resolved, but the call did not run.

Found by: an independent tester (a model), on real nodes.

**Cause.** A session reads no mail while 8,192 events or 8 MiB are unread, so it does not learn that its [stand-in's](bug-call-overtook-a-repeat.md) wait is over. The next process to open the session drops those events, and the calls then run. If none does, they fail as `NOT_RUN` when it expires.

**Not fixed.** The session would have to read some of its mail out of order, or keep events without a bound.

**Test.** `OrderBehindRepeatsTest.theyRunThoughTheirProcessDied*`, which is expected to fail.
