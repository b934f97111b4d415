# A lone replica dropped confirmed calls when a power cut damaged its last write

**How it showed.** If the power failed within a second or two of a commit and that write was damaged too, the replica took it for a torn write, and went on without it.

**Cause.** The receipt that tells damage from a torn write was synced only when the log was idle.

**Fix.** A lone voter syncs its receipt before it confirms. The simulator's fault for this had also stopped working: once frames came from a reused buffer, it took each for the zeros that a log writes ahead, and
spoiled the segment's header instead.

**Cost.** With one replica, each commit takes two syncs, one after the other. Three replicas are not affected.

**Test.** `DiskFaultsTest`.

Found by: a model that reviewed cedfcb98's code and the faults that its documents admitted.
