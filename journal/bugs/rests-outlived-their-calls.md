# A service kept a row for each resting call that 0.4.0 answered

**Found by** a review of what 0.5.0 writes at cluster version 4, before its release.

**How it showed.** Two calls rested between attempts on 0.5.0. The node went back to 0.4.0, which answered them. After the next upgrade the service still had a row for each, for good.

**Cause.** The time at which a rest began is in a new table, so that a change of policy can reach the call. Only the answering of a call removed its row, and 0.4.0 does not know that table.

**Fix.** Each tick looks at the table's first row. If its call is gone, it removes a page of such rows.

**Test.** `SavedAfterGoingBackTest`, on a folder that the two releases wrote in turn.
