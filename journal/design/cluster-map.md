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

## Ending a move

When a move ends, the nodes that were leaving delete their copies. A review doubted the leader's word for it. With one replica, each doubt
became a failing test in `KeeperTest` or `MovesTest`.

| What went wrong | Rule now |
|---|---|
| A late report ended a later move that looked the same. | A report names its map version, and counts only under that version. Leaders repeat it every second. |
| A node came back with an old disk while its old kernel was moving back to it. Its copy had it as the only voter, so it reported the move done. The real copy was deleted. | A lone voter's gate waits for the leaving members too. It returns to the gate when a newer map names members that it did not ask. |
| A node came back with an old disk just after it had handed a kernel over. It began the move again, and overwrote its heir. | The same, and a leader with no other member hears nothing but the gate's questions. That holds even if an old keeper confirms the old map. |
| The old copy had been restarted alone, so its terms were higher and its log looked the best. | Logs are told apart by their members. Only a lone voter can give another a vote, so a later such change proves its log old. It is treated as damaged, and sets nobody's floor. |
| A node that was caught with lost history went on refusing the kernel after it had been given the real one. | The refusal ends when it follows another leader. |

| Option | Why not |
|---|---|
| The leader commits the move's version before it reports | An old copy that is the only voter can commit anything. |
| The map records when each holder joined, and a newcomer starts empty | A node whose saved map is behind its log would delete the real copy. Nothing is given up without a peer's evidence. |
| Every move starts at the gate | The kernel would stop whenever its destination had died. A node whose map the keepers have confirmed moves its kernel away without it. |

The price: with one replica, a node that restarts during a move waits for the move's other nodes, and needs an override if one is gone for good.

Founders that are all wiped, and hear only each other, still found their group again. With three replicas that takes three lost disks, since the gate needs
every founder and any newer map spreads with the first hello. With one it takes the lost disk of a cluster's only founder, which cannot be told from a
first start. Both are outside the guarantees, and the manual says so.

Random moves under load also found one that stalled, in 1 of 200 seeds. A learner is a spare follower, and those were sent one packet every 50 ms unless much had
gathered, so a steady stream of middling entries could keep it behind for ever. Now a full packet is followed by the next at the ordinary pace. That seed was not kept, so
`FailoverTest` pins the lag, which fell from 127 entries to 60. Sending all that had gathered in one burst was tried first. Under loss and reordering a follower then
never caught up in one of `MembersTest`'s cases, since it [dropped what came early](../bugs/follower-never-caught-up.md).

Two more suspicions were at first only read. Both proved true.

| What went wrong | Rule now |
|---|---|
| A leader with an older map steered back toward it, and brought in a member that was about to delete its copy (`MembersTest`). | Followers report their map's version, and a leader moves nobody while one of them has a newer map. |
| An old disk whose map an equally old keeper confirmed fed the newcomer of a move that had changed its destination (`MovesTest`). | A lone voter returns to the gate when a member that it never asked is leaving. |

## Wrong guesses

**That one crash could lose a kernel on its way back to its founder.** The start of the log has the founder as the only voter, and a test seemed to show it
leading from there. The move had simply finished. A replica that starts empty is impaired until it has caught up, and that keeps its gate shut.

**That swapping a leader with one of its followers always evens the load.** A test of random changes found a region that stayed at two
kernels on one node and none on another, with no kernel in common. The planner now copies a kernel across when no swap helps.

**That a new node should be given addresses to join.** They go stale as founders are replaced, and a founder with an empty disk has
the same trouble. Now the keeper calls on every node that has not checked in, so a node needs to know nobody.

**That an unknown token is a wrong token.** A node that restarts with an empty disk knows only the first one. It would have refused
good clients for good, and ended their sessions. A refusal is now final only if the leading keeper has just confirmed the node's map.

## Draining is not shrinking

A new node gets new kernels, which [take vats from the others](placement.md), and a drained node's kernels move
whole. A cluster that shrinks keeps all its kernels, and runs more of them on each node.
