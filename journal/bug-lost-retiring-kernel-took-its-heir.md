# A region that was lost during a merge took a healthy heir and its vats with it

**How it showed.** An operator retired a failing region's kernel into another region, and the first was destroyed during the merge. `abandon` demanded the heir too, whose own vats were then gone.

Found by: an independent tester (a model), on real nodes.

**Cause.** During a merge neither kernel has a whole state, and an heir cannot drop a part of a hand-over. The two could still be lost apart.

**Fix.** When an emptied kernel asks to merge, the map first moves its replicas to its heir's nodes (`Lodgings`), and the balancer leaves both alone from then on. A loss before that takes the retiring kernel alone, and a later one
takes neither. That is done with one replica, and between regions under `placement = "region"`: wherever the loss of one node or one region could part them.

| Option | Why not |
|---|---|
| Abandon the retiring kernel alone, whatever the heir has | The heir would have to drop some of the rows in its tables, or keep all while the frames that were relayed are lost. The survey knows neither state. Only read, not built. |
| Move one replica at a time | A group that is meant to span regions commits nothing once one of them is lost. Only read, not built. |

**Cost.** Such a retirement takes one move longer, and its clients reconnect once more. It waits while a node of the heir is down or draining. A kernel that waits there for its turn to merge is lost if its heir's nodes are.

**Still open.** With three replicas, a kernel that is merged within its region, or whose replicas are spread, keeps its own nodes. If two of them are lost for good in those seconds, its heir must be abandoned with it.
So must the heir of a kernel that loses its history then.

**Tests.** `LossOfARetiringKernelTest`, where the open part is expected to fail. `LossDuringMergeTest` now has three replicas, since it cuts a path to only one of the two kernels. It still fails without its own fix.
