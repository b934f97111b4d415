# The cluster's map

**The problem.** Nodes come and go under load, and tokens must be revoked everywhere. That needs one agreed, durable record. But no
call may wait for it, not even after a restart.

## Where it lives

| Option | Why not |
|---|---|
| A durable vat | Reaching a vat needs routes, which need the map. It would also die with its kernel's region. |
| Extra rows in kernel 0's log | Kernel 0 is in one region, and is as busy as its vats make it. |
| **A replicated group of its own** | One more idle replica on three nodes. It can span regions whatever the kernels do. |

Each node saves the latest version and works from that copy. The first version is computed from the configuration, the same on every
founder, so a cluster starts with no ceremony. Its hash is the cluster's identity.

Spreading it by gossip or down a tree was considered. Neither was needed. The planner must know who is alive, so nodes check in with
the leading keeper, and those connections are then the way to announce a version. That is linear in the cluster on one node: at 1,002
simulated nodes it sends 370 packets a second when idle, against 25 for the rest.

## Who moves a replica

The keeper writes only wishes: these three should hold the kernel, and this one is leaving. Each kernel's leader works toward that
through its own log. So a keeper that is wrong about who is dead costs some copying and no safety, and the commands can be
interrupted at any point.

A node's absence counts only while most of its region is present. Without that rule, a region that returns from a partition checks in
over a few seconds, and the nodes that are last look long dead beside the first.

Files are deleted only when the leading keeper has just confirmed that the node's map is the latest. A node whose saved map is
damaged falls back on the first version, which may lack replicas that it really holds.

## Wrong guesses

**That swapping a leader with one of its followers always evens the load.** A test of random changes found a region that stayed at two
kernels on one node and none on another, with no kernel in common. The planner now copies a kernel across when no swap helps.

**That a new node should be given addresses to join.** They go stale as founders are replaced, and a founder with an empty disk has
the same trouble. Now the keeper calls on every node that has not checked in, so a node needs to know nobody.

**That an unknown token is a wrong token.** A node that restarts with an empty disk knows only the first one. It would have refused
good clients for good, and ended their sessions. A refusal is now final only if the leading keeper has just confirmed the node's map.

## Draining is not shrinking

Vats do not move between kernels, because a name includes its home. So a new node gets new kernels, and a drained node's kernels move
whole. A cluster that shrinks keeps all its kernels, and runs more of them on each node.
