# After a power loss, the first node to be cleared took other nodes' leads

Found by: timing a power loss in the simulator, to see why new leaders were not serving some seconds after a restart of every node.

**How it showed.** Nine spread nodes lost power, and all but one started again 3 s later. With six replicas, one node then led six of the nine kernels. Four went home two or three seconds later, so each had two more changes of leader.
On real machines every one of those starts cold, on a node that is compiling its code. No answer was wrong.

**Cause.** A replica that has restarted may serve only once the map's leader has answered its node. A leader that waits for that hands over to a follower that has had its answer, in case the map is out of its own reach.
It did so at once. After a restart of all, the map's own node and its neighbours are answered a crossing before the others, so they were handed every kernel that they followed.

**Fix.** The leader hands over only once such a follower has been ready for 2 s. The handover itself has not changed.

| Simulated, running ahead unless it says otherwise | Needless handovers, before and after | The worst chain, ms, with 3 s of outage |
|---|---|---|
| Three replicas, all nodes return | 2, 0 | 5,076, then 4,899 |
| Six, and one node stays dead | 2, 0 | 7,592, then 7,309 |
| Six, and a keeper of the map stays dead, without running ahead | 4, 0 | 8,332, then 6,510 |

Each row is one seed. The map's roll call was suspected, but it holds back only keepers with no records, and every kernel served within 2 s of the start.

| Other option | Why not |
|---|---|
| Count from the leader's election | The map may have its own leader much later, and the answers then race as before. |
| Never hand over | A leader that cannot reach the map would keep its kernel stopped beside a follower that could serve. |

**Cost.** Such a kernel now stays stopped for 2 s more.

**Test.** `LeadsAfterPowerLossTest`.
