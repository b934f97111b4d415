# Replicas leave a disk before it fills

**The problem.** Under load on twelve nodes, two full disks stopped their kernel until room was made. No command, metric or alert showed free space, and the planner would rebuild a replica on a disk that could not hold it.

Each check-in now carries the volume's free and total bytes, and the size of each replica's folder. The planner counts moves that it has decided as done, so it neither overfills a target nor empties a source whose old copy is still being deleted.

| Choice | Other options |
|---|---|
| Nearly full is under a tenth free, or 50 GiB | A share alone would move replicas off a 10 TB volume with 1 TB free. The rate of growth jumps with each compaction, so only an alert uses it. |
| A target must keep twice that margin | With one threshold, evening the counts would move a replica straight back. |
| Tight nodes may still trade with each other, and take a dead node's replicas | A flat ban would stop drains and balancing in a local cluster, whose nodes share one volume. |
| `status` gives a note | As a problem, it would make `status --wait` block the rolling restart that enlarges the disks. |
| Whole replicas move | Moving vats would help a kernel that has outgrown every disk. It is not built, so that takes `vats move`. |

These were chosen by reasoning, and the thresholds were not tuned. `FillingDiskTest` has each rule, and the random runs' full disks now cause such moves too.
