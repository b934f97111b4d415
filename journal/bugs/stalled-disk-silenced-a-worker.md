# A stalled disk made a live worker seem dead

**Found by** a timeout of `TrialRestoreIT` on a loaded machine. It waited for two calls to be waiting at a service with `--attempts 1`. That run left no node's log, so the link to this bug is inferred.

**How it showed.** With a real node's syncs held for 3 s during a post, the call failed with `ServiceGaveUp` and "its worker's silence", and one call was left waiting. With more attempts it would be repeated needlessly. Starving the processor alone, which was the first guess, did not do it.

**Cause.** A service's ticks run ahead of its commits, but answers wait for them. A worker sent only one heartbeat beyond an unanswered exchange, and none if it had no calls yet, though that exchange may have been given some. Six ticks later it was taken for dead.

**Fix.** While an exchange is overdue, a worker sends up to 120 heartbeats without waiting for their answers, which last for half a minute. They go no faster than a busy worker's usual ones.

| Option | Result |
|---|---|
| Ten minutes' worth, as [behind a download](download-silenced-a-worker.md) | Not built. A service that was out of reach would get 2,400 from each worker. |
| Count only ticks that are committed | Not built. It would have no limit and would help older clients, but a turn does not know what is committed. |

**What is left.** An answer that takes over half a minute still ends the attempt, as when every sync takes 20 s. Workers of older releases behave as before.

**Test.** `StalledDisksTest`
