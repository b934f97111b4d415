# At cluster version 4, an empty witness cleared an old folder

**How it showed.** With one replica, the map's node started on an old folder and its only witness on an empty one. Its kernels served old state.

Found by: an independent test on real nodes. [The first fix](lone-keeper-trusted-an-empty-witness.md) held only from version 5.

**Cause.** Version 4 recorded no folders, since it has no `nodes accept`.

**Fix.** The only keeper records them at version 4 too, for this check alone. In place of that command, it takes any folder that a node shows once its own kernels have been cleared, by their witnesses or by an override.
A node's earlier folders stay good too, since an independent test showed that one start without its volume would otherwise cost an override.
It forgets the folder of a node that runs 0.4.0, which shows none.

**Cost.** At version 4, a disk that is replaced while the map's node is down costs that node's kernels one override.

A witness that the old folder never met [cannot be checked](../design/losses-with-no-fix.md#an-empty-witness-that-the-folder-never-met).

**Tests.** `ForgottenPastTest.norByOneAtVersionFour` (since renamed or removed), and the two after it.
