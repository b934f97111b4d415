# A loss during a merge took a healthy heir and its vats with it

**How it showed.** An operator retired a failing region's kernel into another region, and the first was destroyed during the merge. `abandon` demanded the heir too, whose own vats were then gone. So it did if a kernel that was merged within its region, or was spread, lost two nodes that its heir did not have.

Found by: an independent tester (a model), on real nodes.

**Cause.** During a merge neither kernel has a whole state, and an heir cannot drop a part of a hand-over. The two could still be lost apart.

**Fix.** When an emptied kernel asks to merge, the map first moves its replicas to its heir's nodes (`Lodgings`), and the balancer leaves both alone from then on. A loss before that takes the retiring kernel alone, and a later one
takes neither, unless it would have taken the heir anyway. At first that was done only where one node or one region could part them. Now it always is.
During the merge a dead or draining node's two replicas are rebuilt on one node, a new placement waits for the pair, and the kernel follows its heir if they are parted all the same.

| Option | Why not |
|---|---|
| Abandon the retiring kernel alone, whatever the heir has | The heir would have to drop some of the rows in its tables, or keep all while the frames that were relayed are lost. Once it has acted on them, the kernel's number would stand for the heir in some survivors and for a lost kernel in others. The survey knows neither state. Only read, not built. |
| Move one replica at a time | A group that is meant to span regions commits nothing once one of them is lost. Only read, not built. |

**Cost.** Such a retirement takes one move longer, and its clients reconnect once more. It waits while a node of the heir is down or draining. A kernel that waits there for its turn to merge is lost if its heir's nodes are.

**Left.** The two are still abandoned together, so an `override` during a merge that costs one of them a commit which the other had seen [costs both](lost-history-during-a-merge.md).

**Tests.** `LossOfARetiringKernelTest`. Its test of two nodes used to choose them once the merge had begun, and there are none such now. It chooses them before, under both placements and at ten moments, and reads the heir's vat afterwards. `LossDuringMergeTest` (since renamed or removed) now has three replicas, since it cuts a path to only one of the two kernels. It still fails without its own fix.
