# Drained founders became a second live cluster

**Found by** an independent test of real nodes, which saw the founders stay up and a wiped node never exit. The override was tried afterwards.

**How it showed.** Three nodes were added and the three founders drained. Two founders then started on folders from before. With one of them first in `--connect`, `status` said
"NOT SERVING" of a healthy cluster, and pointed to `override`. After `override --accept-risk` they served the same token, and gave a balance of 1,000,000 for 999,995.

An added node that lost its disk during its drain waited for `nodes add` for ever, in 3 of 3 runs. Release 0.6.0 does that too.

**The cause.** Such a folder names no member, or gives the node no number to dial with. The map's leader [called on removed nodes](drained-keeper-served-its-old-folder.md) only if it was the only keeper.
It also hung up on a node that knew its name, since that node answers with an introduction and asks for no map.

| Option | Verdict |
|---|---|
| Have `status` and `override` ask every address, and take the newest map | It helps only if a member is among them, and the nodes stay up. |
| Send the only keeper's testimony with any number of keepers | It stops even a copy whose map ranks higher. But each keeper has its own register, so each new leader would stop all kernels again for the same word. |
| **Call with any number of keepers, and give the map whatever the answer is** | Chosen. No packet changes, and the node exits as any removed one does. |

The leader now calls on 16 nodes at a time. One at a time would take 17 minutes for a lost region of 200.

**Cost.** Up to 16 attempts to connect every five seconds, in a cluster that has removed nodes.

**What is left.** Founders that the leader cannot reach look like a cluster whose third node is gone, and can still be overridden. No node of theirs could tell the two apart.
They exit once they are reached, unless their own map has by then had more changes than the real one.

**Test.** `ReturningRemovedNodeTest`.
