# An object that got its lane late passed the vat's other calls

Found by: reading, and then in the simulator.

**How it showed.** A turn passed its lane to 1,001 of its own objects, and one of them took its message late. Meanwhile the vat asked for the
lane again, and called the new promise while the service was paused. The late object's call came second, and ran first.

**Cause.** A vat [holds a lane](../design/lanes-that-nobody-holds.md) until an empty message has followed each copy. A turn sends only 100 of those,
and the last stood for all further targets.

| Option | Verdict |
|---|---|
| Send one to every target | Rejected earlier. At three acts each, a turn with 40,000 targets failed. |
| Have mail count as a holder in the kernel | It is the true cause, but every queue that a call can wait in would have to count, and move its counts. |
| Let later steps send the rest | Chosen. A step takes 100 targets, so the turn pays one act for those. |

**Fix.** `TurnLanes.PASSING`, once the raise to cluster version 7 has finished, since 0.6.0 cannot run that step. The steps wait for the turn's last empty message,
so they add nothing to a connection that the turn has just filled. Each further target costs two more turns, which run no program's code.

**Left.** A lane in a result still loses its order if the result is late after a move. The first reproduction failed: it delayed the resolution on its way to the
old kernel, and the order held. It shows only if the answer is late on its way back. A hold that awaits the resolver's own promise would cover resolutions, but
would count as a look at that promise's failure. It would also miss a call's result, whose promise the turn does not know. The second option above would cover neither,
since the copy is in another kernel.

**Tests.** `UnsettledLanesTest.aLaneThatOneOfManyOwnObjectsTakesLate*`. `aLaneInAResolutionThatComesLate*` is expected to fail.
