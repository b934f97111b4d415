# A kernel serves from folders that are only moments old

**How it shows.** All of a kernel's folders go back by less than three seconds, as a single replica's can. The keepers had not heard of the last commits, so it serves without them.

Found by: a model that read the code.

**Not fixed, since nothing is left to show the loss.** Take two runs. In one, a node's folder is copied, and the power fails. In the other, the folder is copied, one call is confirmed, the power fails and the copy is put back.
The node must serve after the first, and must not after the second. If only that folder and the client knew of the commit, and the client has gone, the two leave every disk the same.

So something outside the kernel's folders must save each commit before it is confirmed:

| Witness | Why not |
|---|---|
| The keepers | Every call would wait for a round trip between regions, and none would be confirmed while the map has no leader or the region is cut off. Both are promised to go on. |
| Another node | That is another replica, and `replicas = 3` already survives one old disk. The same two runs then apply to all three. |
| The node's [spares](empty-folders-founded-a-new-cluster.md) | Each commit would wait for a sync of a second volume, and stop when that does. A machine's snapshot takes both back anyway. |

Every witness that does exist is used. A client that saw the commit ends, and a peer that had a frame from it [stops the kernel before it takes another](new-calls-took-lost-numbers.md).

**Test.** `ForgottenPastTest.foldersThatAllGoBackUnwitnessedServeAsTheyWere` asserts this, which is [now a stated guarantee](../design/founding.md).
