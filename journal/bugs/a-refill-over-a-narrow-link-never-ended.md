# A refill over a narrow link never ended, and stopped other kernels' calls

**Found by** an independent test, on real processes with limited links.

**How it showed.** Six kernels with 168 MiB of rows had to cross a link of 40 Mbit/s, which takes 35 s. After 149 s the link had carried 671 MiB, the folder had 43 MiB, and five kernels
had not refilled. `vatline replicas 6` over links of 16 Mbit/s had not ended after 157 s. By then 1,211 calls were waiting, and the longest took 148 s.

**Cause.** A part of 256 KiB was sent again after every 200 ms with no progress, and each copy's report caused another. Once those added up to more than the link, no snapshot stopped sending.
At 32 MiB the connection dropped packets, and after 30 s a snapshot started again. All this shared a connection with every log between the two nodes.

The simulator then showed two more of the kind. A follower that caught up from the log put 4 MiB for each kernel in front of others' commits. And that queue was taken for packet loss, so the log was sent twice.

**Fix, options and cost.** See [bulk copies](../design/bulk-copies.md).

**Test.** `NarrowLinksTest`, on the simulator's new narrow links.
