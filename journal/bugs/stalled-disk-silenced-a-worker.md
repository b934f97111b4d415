# A stalled disk made a live worker seem dead

**Found by** a timeout of `TrialRestoreIT` on a loaded machine. It waited for two calls to be waiting at a service with `--attempts 1`. That run left no node's log, so the link to this bug is inferred.

**How it showed.** With a real node's syncs held for 3 s during a post, the call failed with `ServiceGaveUp` and "its worker's silence", and one call was left waiting. With more attempts it would be repeated needlessly. Starving the processor alone, which was the first guess, did not do it.

**Cause.** A service's ticks run ahead of its commits, but answers wait for them. A worker sent only one heartbeat beyond an unanswered exchange, and none if it had no calls yet, though that exchange may have been given some. Six ticks later it was taken for dead.

**Fix.** While an exchange is overdue, a worker sends up to 120 heartbeats without waiting for their answers, which last for half a minute. They go no faster than a busy worker's usual ones.

| Option | Result |
|---|---|
| Ten minutes' worth, as [behind a download](download-silenced-a-worker.md) | Not built. A service that was out of reach would get 2,400 from each worker. |
| Count only ticks that are committed | Not built. It would have no limit and would help older clients, but a turn does not know what is committed. |

**Longer stalls.** An answer that took over half a minute still ended the attempt, as with one sync of 45 s, or when every sync took 20 s. So the last heartbeat now says that its worker falls silent, and the service
excuses that worker for one attempt timeout. Its next exchange ends the excuse. This needs no cluster version, since an older service ignores a notice that it does not know.

**Cost.** If a worker dies after half a minute without answers, and before it gets one, its calls wait for the attempt timeout in place of 1.5 s. Workers of older releases behave as before.

**Test.** `StalledDisksTest`
