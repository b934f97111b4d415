# A kernel's only replica was moved onto a node whose volume was not mounted

**How it showed.** With one replica, a node started on an empty folder. Its own kernel waited, so the node looked idle, and the balancer moved a healthy kernel there. A drain did the same.
The source deleted its copy. The operator then mounted the volume, as `status` advises, and so hid the only copy. An old folder that is replaced by the latest had the same effect.

Found by: an independent tester (a model), on real nodes.

**Cause.** The keepers planned with every active node that checked in.

**Fix.** Each check-in is compared with the kernels that have begun and that only its node holds. If one of them does not serve, the planner treats the node as absent: it gets no replica of a kernel or of the map, and no new kernel.
The spares could not decide this, since they miss an old folder, and a node that has really lost its disk must become usable again.

**Cost.** With one replica, a restarted node is given nothing for a check-in or two. A drain whose only possible target has a kernel that is down waits until that kernel is back, overridden or abandoned.

**Left.** Three replicas, and moves that are under way, [came later](moves-ended-on-wrong-folders.md).

**Test.** `ForgottenPastTest.noLoneReplicaMovesToANodeWhoseFolderIsWrong`.
