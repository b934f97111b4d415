# Workers' heartbeats swamped their service after a pause

**Found by** an independent test, on real nodes, before any release had it.

**How it showed.** 300 workers served 146 calls a second. After a pause of 25 s the service answered 327 calls in 28 s, and after one of 10 s, 384 in 13 s. With the library of 0.6.0 it was back at its rate at once.
With 400 workers it served about 9 calls a second for all of the 90 s watched, against 75 before. There 0.6.0's library also fell, from 130 to 48 (one run each, on four cores).

**Cause.** The first fix for [stalled disks](stalled-disk-silenced-a-worker.md) had each worker send four heartbeats a second without waiting for answers, up to 120. That is a busy worker's usual rate, but the usual ones slow down with the service.
Reports and requests for work waited behind the pile, and new heartbeats came while it drained.

**Fix.** That change is undone, so a worker again has at most one heartbeat unanswered, except behind a download. Spacing the heartbeats out was not built: six ticks allow little spacing, and the service now covers the stall itself.
The same case then served 145 calls a second before a pause of 25 s, and 133 in the 30 s after it (one run).

**Test.** `StalledDisksTest.heartbeatsDoNotPileUpAtAPausedService`
