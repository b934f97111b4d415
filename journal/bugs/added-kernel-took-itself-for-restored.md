# A kernel that was added after a full restart took itself for restored

Found by: the audit's `abandon` setting, which had 2 to 14 such violations in a run. An independent test traced it. Release 0.5.0 has it too.

**How it showed.** A call on a promise whose resolver was dropped failed as `UNKNOWN`, "after a restore", where `NOT_RUN` was due.

**Cause.** After a full restart the map may have lost versions, so a new kernel skips the ids that another of its number may have used.
It was told to by the row that a restore leaves, and that row became the lasting mark of a restore.

**Fix.** The kernel asks whether the *cluster* was restored, as services already did. Leaving the mark out would not have mended the kernels
that have a false one. The mark is still written, since 0.6.0 reads it after a way back.

**Test.** `DroppedResolverCertaintyTest`.
