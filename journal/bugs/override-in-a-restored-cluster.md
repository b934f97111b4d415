# In a restored cluster, a kernel that lost its disks could not be overridden

**How it showed.** `status` offered an override, which was accepted, but the kernel never served. `status` then advised `restore`, whose folder the other nodes refuse, and `abandon` said that the kernel was not lost.

Found by: an independent tester (a model), on real nodes.

**Cause.** A leader refused any empty kernel that came from a backup, as one whose nodes had not been restored, however long it had run since.

**Fix.** That refusal ends if the kernel has begun in this cluster and has been overridden. The usual checks for lost history then apply.

**Cost.** None.

**Tests.** `RestoreTest.anOverrideLetsThatOneGoOn` and `anOverrideDoesNotStartAKernelThatWasNeverRestored`.
