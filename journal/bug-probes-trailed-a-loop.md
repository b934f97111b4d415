# A loop that forwarded resolvers across kernels took quadratic time

Found by: an independent tester (a model), on real nodes.

**How it showed.** A request went round 12 kernels, and each round forwarded its resolver to a new promise. 2,000 rounds took over a minute. On bare kernels, once the caller's watch had been held up for 300 ms, 1,000 rounds sent 171 MB, and 0.5 MB otherwise.

**Cause.** A promise that is resolved to another while nobody watches it sends a [probe for cycles](cycles.md). A probe is lazy, so it never caught up with the loop, and each round's went along all later rounds.

**Fix.** A turn that resolves an older promise to one that it has just made says so, and that place sends no probe. No cycle can consist of such steps alone, so another step of it starts the search.
That search can come to a promise whose resolution is still on its way. The place notes it, and then does probe.

**Not chosen.** Dropping a probe at a place that was decided later needs clocks, and would miss a cycle if they disagreed. A limit on a probe's hops would leak long cycles.

**Cost.** One more kind of resolution in a frame, and an optional flag at the end of a place's row. Old frames and rows read unchanged.

**What stays.** `return last = other.go()` between two kernels is still quadratic: 300 rounds send 26 MB. There each round's own watch follows the loop, and the close that cancels it never catches up. Taking out the probes changed nothing.
Dropping a watch as it passes the kernel of a watcher that has let go was considered, and not built. Its close would still go along the whole loop. And a watched promise sends no probe, so the dropped watch may be the only search for a cycle.

**Test.** `LoopCostsTest`. `oneThatKeepsEachResultUntilTheNext` is expected to fail.
