# A call passed one on an old lane reference that had been let go

**Found by** a model's [sixth reading](../design/lanes.md#sixth-reading) of lanes.

**How it showed.** In the simulator, a caller let go of two references from version 5, each with a call held up. After the raise, its call on a new reference followed only one of them.

**Cause.** Only the last entry of a kin is followed, since each takes the fence of the one before. An entry that has been let go has no weight, and so can take no fence.

| Option | Verdict |
|---|---|
| **The next usable reference follows each such entry** | Chosen. It needs no wait and no new form. |
| The raise waits until those calls have arrived | Rejected. A moving vat would bring such entries past it, and one lost call would stop the raise. |
| Each call follows every entry of its kin | Rejected. A client that looks a service up for each call has thousands. |

**Fix.** Such entries stand just before the last one, and already have a mark that says that no call has followed theirs. A call takes their fences too, which clears the marks. Every other call on a lane reads at most one more entry.

**Test.** `LanesFromBeforeTheRaiseTest.aCallFollowsTheHeldUpCalls*`, which was expected to fail.
