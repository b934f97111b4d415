# A worker was taken for dead during a slow download

**Found by** an independent test of the fix for [uploads](upload-silenced-a-worker.md).

**How it showed.** An argument of 3.5 MB, or a result that the method fetched, came at 1 MB a second. The call was given up or repeated, and took effect after the next one in its lane.

**Cause.** A worker sent a heartbeat only once its last had been answered, and that answer was behind the download. While its first batch was on the way it sent none, since it had no calls yet.

**Fix.** While an exchange is overdue and bytes keep coming, it sends heartbeats without waiting for their answers, up to ten minutes' worth. Doing so at all times would pile them up whenever a service is out of reach.

A second test found that heartbeats still waited, with all other requests, while the client asked whether the kernel still had a callback that it was passing again. Now they pass that wait.

**Test.** `ServiceAttemptsIT.aWorkerIsNotTakenForDeadDuringASlowDownload` and `SlowLinkTest.aWorkerStaysAlive*`.
