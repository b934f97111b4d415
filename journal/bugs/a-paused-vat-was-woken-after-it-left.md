# A kernel stopped when it woke a paused vat that had just left

Found by: the [crossed random runs](../design/crossed-runs.md), in two of 279, soon after paused vats ceased to poll. No release had it.

**How it showed.** A kernel threw `NullPointerException` in `PausedVats.wakeResumed`, in runs that moved vats.

**Cause.** A move removes its vat's row at the cut, and takes the vat off the list of paused ones only in a later step. A review in between found no name for it, took it for resumed, and woke it.

| Option | Verdict |
|---|---|
| Take it off the list at the cut | It would mend the move, and leave the same trap for any other way of leaving. |
| **The review drops a vat that is not here** | Chosen. Vats that wait for the disk are treated so too. |

**Test.** `CrossedRunsTest.aKernelDoesNotWakeAPausedVatThatHasJustLeft` has one of the seeds, and another change of timing can make it miss. A test that ended a pause at twenty moments of a move passed without the fix, and was dropped.
