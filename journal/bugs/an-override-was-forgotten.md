# A kernel that an override had resumed stopped again

**How it showed.** After an override, the kernel refused to serve once more if the keepers were out of reach for a minute, or if its nodes restarted before they had told them.
With one replica, other nodes went on reminding the only keeper of the commit that had been given up. And folders from before the override served in silence if their log was the longer, which lost every call since.

**Cause.** Only the replicas' memories knew of the override, and only for a minute. The keepers compared indexes of two different histories.

**Fix.** Every override now leaves a gap in the group's terms, as one at the gate already did. A commit or a refusal from before a gap does not count after it, and any commit after it is further than all before.
So the override is as durable as the log, and needs no row of its own. One that is refused is no longer remembered.

**Cost.** An override of a refusal takes one more election.

**Test.** `OverriddenPastTest`.

Found by: a model that tried to break earlier fixes.
