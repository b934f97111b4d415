# A paced call overtook a step on its promise

**How it showed.** A trial change to the fair queue gave the kernels' random runs other schedules, and seed 26 with moves broke "resolution first".

**Cause.** A paced object takes its calls one at a time, each on a notice of its own. One call awaited a promise that it had brought. The promise's answer was read next, so its notice came behind the object's.
The following call had come through that promise. A call waited only if it had settled a promise itself, and this one was settled already.

**The first guess** was a step on a promise that had settled before it was awaited, which can also fall behind a paced call. But that vat has been told the outcome, and the oracle rightly asks nothing of it. A fix for that was dropped, since a loop could have used it to escape its pace.

**The fix.** A call also waits while one of its promises is settled and still has waiters. That promise's notice is in the queue, so one more round is enough.

**Test.** `PacedResolutionTest.aStepGoesBeforeAPacedCall*`. The random runs had passed some thousands of seeds with this bug, so other schedules are worth running.
