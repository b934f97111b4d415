# A folder from before a cluster grew went on serving

**How it showed.** A cluster with one replica grew from one node to three. The first started alone, on a folder from before that, and served an old balance. When the others returned it went on, and `status` said healthy.

Found by: an independent test on real nodes.

**Cause.** The witnesses remember a term and an entry. The kernel had meanwhile used the same numbers again, so it seemed to have lost nothing.

**Fix.** If a node checks in that both the only keeper's log and its map's file lacked, the folder is old. Each kernel that the node witnessed there then stops, whatever its numbers, and saves that it has lost history. An override ends that.
The answers before then [cannot be prevented](../design/losses-with-no-fix.md#a-folder-from-before-the-other-nodes-joined).
That rule [had two holes](old-folder-outranked-its-witnesses.md), so it stays only for witnesses of 0.4.0.

**Tests.** `ForgottenPastTest.aFolderFromBeforeTheClusterGrewStops*`. What it serves until then is a [loss with no fix](../design/losses-with-no-fix.md).
