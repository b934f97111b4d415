# A promise that led back to itself made a storm of frames during a merge

**How it showed.** In one seed of 100,000 (60062731), an heir made millions of frames.

**Cause.** If a promise's value holds a promise that resolves back to it, each answer to a watch starts another watch, until the place's own watch is answered. That is usually at once. But a place that was
resolved through a retiring kernel has its own answer fenced through that kernel, and the loop spun at full speed for as long as that was silent. A directed test made 6,800 frames in two seconds, on a kernel that did one task a millisecond.

**Fix.** While another kernel is being merged into this one, a resolved place whose value mentions a promise answers new watches every 250 ms. The seed itself was not traced again.

**Cost.** During a merge, a late watch on such a promise is answered up to 250 ms later.

**Test.** `LoopDuringMergeTest` (since renamed or removed).

Found by: the seeded runs in the simulator.
