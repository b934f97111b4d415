# Keys expired and timers fired just after a machine had slept

**How it showed.** After a suspension of two days, a keyed deposit ran twice within a minute, and a timer of a day fired after 12 s.

**Cause.** Elapsed time stands still while a machine sleeps, so kernels went by a stale time until a round of comparisons corrected it. What was set meanwhile passed with the correction.

**Fix.** A kernel takes no turn while its time is in doubt, and has a round begun at once. Moving deadlines afterwards would not do: `now()` has been wrong by then, and a deadline
may be an instant. There are two kinds of doubt:

- The wall clock has jumped ahead since the last round. One peer that has not jumped ends the doubt. A lone node believes a jump that has lasted 30 s, or as long as it is.
- The leader is new. A virtual machine whose clocks both stood still has seen no jump, but it has been deposed.

If no majority is found, and [no peer bears out its own time](one-regions-clocks-moved-another.md), a node follows a peer whose agreed time is later, since elapsed time can stop but not run fast.

**Cost.** A new leader's first turn waits for a round trip to its nearest peer, or for up to four seconds if none answers. A lone node takes no turn for up to 30 s after a sleep.
In one run of the audit's `faults`, with three nodes and their callers on four busy cores, 84 such waits had a median of 31 ms, and the longest took 343 ms.

**Since then.** That left a stale time to a machine that nobody replaces as leader. Now [only turns that use time wait](../design/clocks.md#only-turns-that-use-time-ask), and they do so there too.

**Test.** `ClocksTest`. The script that first showed it now waits 45 s for an answer, not 20.

Found by: an independent review of cedfcb98, by models.
