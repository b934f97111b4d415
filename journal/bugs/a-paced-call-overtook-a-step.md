# A paced call overtook a step on its promise

**How it showed.** A trial change to the fair queue gave the kernels' random runs other schedules, and seed 26 with moves broke "resolution first".

**Cause.** A paced object takes its calls one at a time, each on a notice of its own. One call awaited a promise that it had brought. The promise's answer was read next, so its notice came behind the object's.
The following call had come through that promise. A call waited only if it had settled a promise itself, and this one was settled already.

**The first guess** was a step on a promise that had settled before it was awaited, which can also fall behind a paced call. But that vat has been told the outcome, and the oracle rightly asks nothing of it. A fix for that was dropped, since a loop could have used it to escape its pace.

**The fix.** A call also waits while one of its promises is settled and still has waiters. That promise's notice is in the queue, so one more round is enough.

**Test.** `PacedResolutionTest.aStepGoesBeforeAPacedCall*`. The random runs had passed some thousands of seeds with this bug, so other schedules are worth running.

## Second reading

This was an independent reading, by a model. The test above fails on 0.5.0 too, so that release has the bug.

**A sibling, which 0.5.0 also has.** A step skips its object's pace if its promise leads to this kernel. But `abandon` can break a promise for one holder, while a call that came through it
waits at the head of the pace. The step then joined the pace behind that call. Parking had [the same hole](a-call-overtook-a-step-on-a-broken-promise.md) once.
Now a step also skips the pace if a loss has broken its promise and others may hold that. A loop cannot escape its pace by awaiting its own calls on a broken reference, since nobody else holds their results.
`PacedResolutionTest.*BreaksForAnnAlone` fails without the fix.

| Also asked | Answer |
|---|---|
| Can a call wait for ever, for a notice that is not there? | No. One place settles an entry that has waiters, and it queues the notice. That stays until the last waiter is told, and a settled entry gets no new one. |
| Can a race that another promise has woken wait in the pace behind the call? | No. It stays a waiter of all its promises until it runs, so the call's promise wakes it again. |

12,390 paced random runs passed with the agenda in a random order and slices that end at random. That shows little: with the first fix removed, 7,834 such runs passed too. Only the directed tests guard this rule.
