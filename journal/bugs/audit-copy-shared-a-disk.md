# An audit entry and its copy shared a disk

Found by: an independent test of the operator's tools.

**How it showed.** With one replica, the disk that had the map and kernel 0 was lost long after the last entry. After `abandon`, `audit-log` exited with 0 and lacked that kernel's entries.

**Cause.** A kernel's entries were copied only to the keepers, even from their own nodes. And a copy whose original was lost was never copied again.

**Fix.** The keepers pass the kernels' entries on, with their own, to a kernel on other nodes. After the keepers have lost rows, kernels give their copies back. It costs a third copy of each kernel's entry, and needs cluster version 5.

**Test.** `LostAuditEntriesTest.anEntryOutlivesAKernelThatShares*`, `aCopyWhoseOriginalIsLost*`.
