# A kernel that was being retired moved onto a node whose volume was not mounted

**How it showed.** With one replica, a node started on an empty folder, and its kernel waited. `retire` or `nodes drain` chose that kernel as the heir of one with no vats, which then moved to the heir's node.
Mounting the volume hid its only copy, with its sessions, keys and names.

Found by: an independent tester (a model), on real nodes.

**Cause.** The [move to the heir's nodes](lost-retiring-kernel-took-its-heir.md) asked only whether those nodes checked in. The [check for a wrong folder](kernel-moved-onto-a-wrong-folder.md) covered the planner's moves alone.

**Fix.** That move makes the same check.

**Cost.** None. The merge would have waited for that node's kernels anyway.

**Test.** `ForgottenPastTest.norDoesOneThatIsBeingRetired` (since renamed or removed).
