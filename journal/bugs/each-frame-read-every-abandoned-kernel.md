# After `abandon`, a frame could read a row for every abandoned kernel

Found by: the [crossed random runs](../design/crossed-runs.md), in one of 106 that lose kernels which run ahead.

**How it showed.** One step of a kernel read 2,579 rows, against the runs' bound of 2,500. Over 1,200 of them were scans of the table of abandoned kernels, which had three.

**Cause.** Whether a repair is awaited, and whether a lost kernel may have relayed a call, were each answered by a scan. Renewals ask both, and entries that retire ask the second.
The rows stay for good, so after the loss of a region of 200 kernels each question would read 200.

| Option | Verdict |
|---|---|
| Count those reads toward the end of a step | Rejected. It bounds the step, and keeps the cost. |
| **Keep the kernels in memory too, by stage** | Chosen. They are read once, when a leader opens. |

**Test.** `AbandonmentsTest`.
