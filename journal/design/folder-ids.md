# The map records each node's data folder

**Problem.** A node whose volume is not mounted runs on an empty folder. A kernel that moves there is hidden when the volume is mounted. [Judging a folder by its kernels](../bugs/moves-ended-on-wrong-folders.md) missed a node that held none,
one whose kernels were all moving, and a move that ended while the map was out of reach.

**Design.** Each folder has a random id, which check-ins carry. The keepers record the first that a node shows. A node that shows another is on a *new folder* until `vatline nodes accept`.
It refills, votes and leads as before. One rule holds: no move off a sound, running node, and no new kernel, leaves most of a group's replicas on new folders. The planner starts no such move, and turns one round.
A node also saves the keepers' verdict, and without it opens no kernel whose replicas are all arriving. So a move that is under way cannot end there while the map is away.

| Option | Verdict |
|---|---|
| Accept a folder once its kernels have refilled | A bare mount point refills too, and a node that held nothing has nothing to refill. |
| Accept it after a time, or after a restart | A volume can stay unmounted through both. |
| Give a new folder nothing until it is accepted | A replaced disk would leave its kernels on two replicas until an operator came. |
| Keep the ids in the charter | They would outlive the keepers' disks, but 0.4.0's commands could no longer read it. A map that is made again instead takes its keepers' folders for new, and the others' as they are. |
| **Limit only majorities, until a command** | Chosen. One replaced disk of three holds up nothing. |

**Cost.** One command for each replaced disk. Without it, a second one among a kernel's nodes can hold up a drain, a retirement or a change of placement, and `status` then says so first.
A dead node's replica is still rebuilt on a new folder, since that gives up no copy.

The keepers [make one exception](../bugs/one-new-folder-held-up-a-whole-move.md) to the node's rule: a new folder may open such a kernel once they know that most of its targets are on their own folders.

**What an id cannot show.** A node that joins on its bare mount point has that recorded, and an old copy of a folder has the same id. Both are still judged by their kernels, which wait rather than answer wrongly.

`nodes accept` names the id that the node has just reported, and the keepers take it only once a check-in shows the same. The command used to wait ten seconds instead, which was wrong if check-ins were rarer.
A node of 0.5.0 reports no id and ignores one, so the command refuses beside it, and does not keep the wait as a second way.

**Tests.** `FolderAcceptanceTest` and `WrongFolderTest`. The random runs' operator accepts a folder only once `status` names it.
