# A failed call stopped a full vat, or took it past its quota

Found by: a review of changed tests, and an independent test of quotas on a real node.

**How it showed.** A `void` call that threw in a full vat was parked, so its object could be neither read nor emptied. Calls whose callers held their results were kept without bound: 3 MB under a quota of 256 KiB.

**Cause.** Parking was meant to save the room of the kept message. It saved none, since the calls behind it wait on the same disk.

**Fix.** A one-way call that throws is always kept. One with a caller to tell has a reserve of half the quota. A first version measured that from the quota alone, so a vat whose quota was set far below its size kept none. [Quotas](../quotas.md#what-a-full-vat-does) has the options.

**Cost.** Past that reserve, a failure whose caller never looks is listed, but cannot be retried.

**Tests.** `FullVatTest.failedOneWayCallsAreAllKept*`, `keptFailures*`, `aFullVatKeepsSomeUnseen*`. `failedOneWayCallsStopAtTheQuota` is expected to fail.
