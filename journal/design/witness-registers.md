# The only keeper's folder lists its witnesses

**Problem.** With one replica, the other nodes witness the kernels on the map's node. A folder from before they joined names none, so [it serves](losses-with-no-fix.md#a-folder-from-before-the-other-nodes-joined), and uses the same terms and entries again.
A witness that returns then proves nothing by its numbers.

| Option | Verdict |
|---|---|
| Notice that the witness brings a map with more nodes | Built first. A change on the old folder outranks that map. And a crash after taking the map lost the evidence. |
| Take a node for a stranger if it has echoes at its first check-in | They may be from a former keeper, or from one of 0.4.0, which records no check-in. |
| Record the versions that the map skipped | A node whose name is added again can take the new map before it meets the keeper. |
| **The witness shows a receipt** | Chosen. It does not depend on the map. |

**Design.** Each node of such a cluster has a register with an id, in the file `witnesses`. The keeper saves a witness's id there, and only then gives it its own, as a receipt. Check-ins and hellos carry receipts and echoes.

A register only grows. So if a witness has its receipt and is not in it, the folder has gone back. No crash, move of the map or stay on 0.4.0 can look like that. An empty folder or a damaged register gets a new id, for which nobody has a receipt.
A folder of 0.4.0 takes its id from the node's name, so that a copy from before the upgrade is caught too. Nodes that the map had when the register began are exempt: the keeper waits for them, so their numbers still count.

The keeper then commits, for each kernel that the witness saw, an entry that no log can reach. So the kernel stops wherever it has moved, until an override. Until that commit the witness gets no answer, and keeps its echoes.
The entry is never echoed, or the right folder could not be put back. A witness that the map has forgotten cannot check in, so whichever node refuses its hello first saves its word, and repeats it in its own check-ins.

All of it is in optional fields, so it needs no cluster version. A witness has no receipt if it or its keeper ran 0.4.0, so the first option stays for it, with its holes.
An independent test found that an upgraded witness with no receipt at first fell between the two rules.

A keeper that was drained has no witness that would dial it. So the only keeper [calls on removed nodes](../bugs/drained-keeper-served-its-old-folder.md).

**Cost.** A kernel that the witness saw there needs an override even if it lost nothing, as when it had moved away while that witness was down.

**Tests.** `ForgottenPastTest`, from `aFolderFromBeforeTheClusterGrewStops*` to `aPowerCutAsTheClusterGrowsStopsNothing`.
