# A session that was used just after a merge could stop the heir for good

Found by: an independent tester (a model) that read the code, and showed it on bare kernels. No release had this.

**How it showed.** Thousands of alarms came due during a merge, and a session's was among them. Its client came to the heir and left before that alarm had been set again.
The alarm then rang for a session that was gone, and the kernel threw. The alarm is saved, so the next leader would meet it too. If the client only dropped its connection, one alarm was stored twice.

**Cause.** An heir puts such alarms aside, and [sets them again by the page](long-steps-of-moves-and-merges.md) while its sessions already run. Cancelling an alarm did not look among those.

**Fix.** `Alarms` keeps them itself, and cancels them like any other.

**Cost.** None.

**Test.** `LongStepsTest.aSessionThatIsUsedBefore*` (since renamed or removed).
