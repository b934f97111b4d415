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

## What a trial on real disks found

Four nodes had 1 GiB each, and one disk was filled to its last byte under load. No call was lost, but three things went wrong.

| What happened | Now |
|---|---|
| To even the counts, a kernel moved a healthy replica and kept the one on the full disk. That move waited for the full one, and kept it from leaving. | A kernel with a replica on a nearly full disk makes no optional move but that one's. |
| The balancer gave a lead to the full disk's node, since it asked about room only for copies. | It asks for every shift. |
| The full node kept the files of the replicas that had left, since it could not save the map. | The map is [saved in place](../bugs/full-disk-kept-replicas-that-had-left.md). Deleting them first is unsafe: after a restart, the old map would bring them back empty. |
