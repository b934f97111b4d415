# A stalled disk made a live worker seem dead

**Found by** a timeout of `TrialRestoreIT` on a loaded machine. It waited for two calls to be waiting at a service with `--attempts 1`. That run left no node's log, so the link to this bug is inferred.

**How it showed.** With a real node's syncs held for 3 s during a post, the call failed with `ServiceGaveUp` and "its worker's silence", and one call was left waiting. With more attempts it would be repeated needlessly. Starving the processor alone, which was the first guess, did not do it.

**Cause.** A service's ticks run ahead of its commits, but answers wait for them. A worker sends only one heartbeat beyond an unanswered exchange. Six ticks later it was taken for dead.

**The first fix was wrong.** A worker sent up to 120 heartbeats without waiting for their answers, and the last asked the service to excuse it for one attempt timeout. An independent test found two faults on real nodes.

- It [swamped services](heartbeats-swamped-a-service.md) after any wait.
- It held only for a worker whose session was in the service's own kernel, which is rare in a real cluster. Other heartbeats leave their session's kernel only once that has committed them. With two kernels on one disk, a stall of 3 s still failed the call.

**Fix.** Both of those changes are undone. A tick counts toward silence only once the kernel has committed all that it had sealed before the last tick that counted (`ServiceProgram.countsTick`).
So a stall of any length costs about two ticks. That time is kept in memory, so no row or packet changes, and workers of older releases gain too.

| Option | Against it |
|---|---|
| No tick counts while a commit is over 250 ms old | It needs no memory, but a kernel whose every sync is slow would never notice a dead worker. Not built. |
| A tick counts once the last tick itself is committed | A tick is sealed lazily, after 100 ms, so across regions every second one could be skipped. Not built. |

**Cost.** While commits take longer than a tick, a dead worker is noticed after about six commits in place of 1.5 s.

**What is left.** If only the kernel of the worker's session stalls, the service hears nothing, just as if the worker had died, and hands its calls on. The first fix did not cover that either.
Waiting for that kernel would hold a dead worker's calls for as long as its kernel is away, which is usual when a machine or a region fails.

**Test.** `StalledDisksTest`, with one case that is expected to fail.
