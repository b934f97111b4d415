# A failed call stopped a full vat, or took it past its quota

Found by: a review of changed tests, and an independent test of quotas on a real node.

**How it showed.** A `void` call that threw in a full vat was parked, so its object could be neither read nor emptied. Calls whose callers held their results were kept without bound: 3 MB under a quota of 256 KiB.

**Cause.** Parking was meant to save the room of the kept message. It saved none, since the calls behind it wait on the same disk.

**Fix.** A call that throws is kept, within a reserve beyond the quota. Past that it is refused or parked, like any call that grows the vat. [Quotas](../design/quotas.md#what-a-full-vat-does) has the options.

For a while those with callers had only a reserve of half the quota. An independent test then found a vat with many timers that kept not even its first, so a retry of all failures paid 11 of 1,111.

**Tests.** `FullVatTest.failedOneWayCallsAreAllKept*`, `aFullVatKeepsItsUnseen*`, `keptFailures*` and `failedOneWayCallsWait*`.
