# A turn that cancelled many joins touched all their promises at once

Found by: a model that read the code.

**How it showed.** A turn cancelled 12 joins of 500 promises each, and its step read and wrote all 6,000 entries. A million would fill the heap.

**Cause.** Dropped mentions went in lots, but a cancelled step was taken from each promise's waiters at once.

**Fix.** Once a step has dropped 1,024 mentions, a cancelled join keeps its row, with no object and no deadline. Whatever would run it sees that it has gone, and a notice removes it in a step of its own. So moves and surveys need no new table. It needs cluster version 5.

**Cost.** The vat's next call waits for those steps.

**Tests.** `BacklogsTest.aTurnCancelsManyJoins` and `cancelledJoinsNeverRun*`.
