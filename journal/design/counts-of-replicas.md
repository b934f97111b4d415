# Counts of replicas

**The problem.** A lone replica loses confirmed calls with its disk, and nothing in a configuration said so. A folder from before such a cluster grew [serves old state](losses-with-no-fix.md#a-folder-from-before-the-other-nodes-joined), which 305 lines of [witnesses](witness-registers.md) only narrow. The only way to three replicas was a restore.

## One replica is for development

A configuration with one replica needs `development = true`, unless it has the token's digest that releases up to 0.5.0 required. Such a digest [founds nothing](founding.md), so no new cluster has one. A development cluster refuses to add or replace a node.

| Option | Verdict |
|---|---|
| Require the setting whatever the folder's version | It alone ends the old folder's case wholly. But 0.5.0 refuses the key, so no node could go back, and existing clusters could not grow to the three nodes that they need. |
| Put the setting in the map, or in the cluster's id | Not needed. A configuration that drops the line is refused. |
| Delete the witnesses now | They go once no release serves an old cluster with one replica. |

## Going to three

`Amendment.Replicate` changes the layout, and gives every group its new nodes, in one version of the map. Each group's leader then adds them as it does in a move. A configuration describes only the founding, so it stays as it is.
The planner's `fill` gives any group the replicas that it lacks. It also refills one that [an override](overrides.md) has left short, and chooses regions for any multiple of three. [Six replicas](six-replicas.md) come the same way.

| Option | Verdict |
|---|---|
| One group at a time, by the planner | It would limit the copying. But a cluster with too few nodes would be left half changed, and the map does not know when a copy has ended. |
| One replica at a time | Two voters stop when either does, and an override of two needs both. |
| Let the lone leader serve on when the map names others | Rejected. Its folder may be from before they had the group, and may have confirmed itself. It goes back to the gate, which costs a round trip, and waits if a newcomer dies just then. |
| Allow it while a node is down | Rejected. A lone keeper learns that its folder is old only from the other nodes, and stops asking them once it has peers. |

A node's log buffers were sized for its founding count. They are now sized for three, except in development.

`MoreReplicasTest` has the power cuts and old folders. `OverrideStormTest` grows a group under the log's faults, and the random runs do so with a whole cluster, under the oracle. None of 620 such runs failed.
