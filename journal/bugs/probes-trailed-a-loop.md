# A loop that forwarded resolvers across kernels took quadratic time

Found by: an independent tester (a model), on real nodes.

**How it showed.** A request went round 12 kernels, and each round forwarded its resolver to a new promise. 2,000 rounds took over a minute. On bare kernels, once the caller's watch had been held up for 300 ms, 1,000 rounds sent 171 MB, and 0.5 MB otherwise.

**Cause.** A promise that is resolved to another while nobody watches it sends a [probe for cycles](../design/cycles.md). A probe is lazy, so it never caught up with the loop, and each round's went along all later rounds.

**Fix.** A turn that resolves an older promise to one that it has just made says so, and that place sends no probe. No cycle can consist of such steps alone, so another step of it starts the search.
That search can come to a promise whose resolution is still on its way. The place notes it, and then does probe.

**Not chosen.** Dropping a probe at a place that was decided later needs clocks, and would miss a cycle if they disagreed. A limit on a probe's hops would leak long cycles.

**Cost.** One more kind of resolution in a frame, and an optional flag at the end of a place's row. Old frames and rows read unchanged.

**A second loop.** `return last = other.go()` between two kernels stayed quadratic: 300 rounds sent 26 MB. Three frames of each round trailed all later rounds, so taking out any one changed little.

| Frame | What ends it now |
|---|---|
| The result's own watch | It is dropped as it passes its watcher's kernel, once that vat has let the result go. |
| The close that would cancel it, which is lazy and never caught up | The place that dropped the watch keeps its ticket, in a field that it had already. The close stops there. |
| The probe | A call that returns a promise which it has just made sends none, as with resolvers. |

A watched promise used to send no probe, so the dropped watch could have been the only search for a cycle. Now every step to an older promise probes, and no search depends on a watch that can be cancelled.
The loop sends 0.2 MB in 300 rounds, and 2.3 MB in 3,000. A call that returns a step's result saves a lazy frame, and a watched promise that is resolved to an older one costs one more.

A loop that keeps *every* result still owes each an answer, and so carries all their watches.

**Test.** `LoopCostsTest`.
