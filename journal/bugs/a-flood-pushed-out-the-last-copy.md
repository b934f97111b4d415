# A flood pushed the last copy of a deployment out of the audit log

**Found by** an independent reading of [the copies](../design/audit-log.md#second-reading), and then shown in the simulator.

**How it showed.** A deployment was confirmed through a kernel that was then abandoned. Its holder made 30 more, each with 2 MiB of `--reach`, five through each of six kernels. None was refused, and the first was no longer listed, a minute after it was made.

**Cause.** An original is kept for 90 days, and each kernel has a share of 16 MiB for it. The copies of all kernels counted in one such share, and had no least age.

| Option | Against it |
|---|---|
| Spare only copies whose originals are lost | The flood can come before the loss. |
| Refuse a change whose copy has no room | One holder's 16 MiB would then be for the whole cluster, and not for each kernel. |
| Keep every recent copy at the keepers too | The map's replicas would grow with every application's ends. |
| **A kernel keeps a copy as long as an original** | Chosen. Each copy has an original that had room, so the originals' shares bound them. |

Only the last was built. No row changes its form, and a leader of 0.6.0 still drops copies.

**Cost.** The kernel that gets all of the keepers' copies now holds up to 90 days of the whole cluster's entries, where it held 16 MiB for each holder and action. That is about 100 MB for a million ends.
The keepers still drop their own copies, and their `dropped` note can count entries that a kernel still lists. A change that failed has no copy but those that pass through the keepers.

**Not fixed: a time that is 90 days ahead.** New entries then push out those of a share that is over 16 MiB. That takes most of the cluster's clocks, and a cluster that was off for 90 days [sees the same](../design/clocks-of-a-region.md#what-no-node-can-tell-apart).
Counting only measured time, as keys do, was considered and not built. The keepers save no leaps, and each outage would lengthen the refusals of a full share.

**Test.** `LostAuditEntriesTest.aFloodThroughOtherKernelsDoesNotPushOutTheLastCopyOfADeed`.
