# Two restores with one `restored` line had one id

**Found by** a reading of the restore's rules.

**How it showed.** An operator restored a backup, deleted the folders, and restored it again without a new `restore --check`. Both clusters printed the same `id`. So neither an archive, nor a client, nor the `id` line could tell the second from the first.
Only the folders' random marks parted them, and only for a node that had met its peers before.

**Cause.** The line was random, so it gave the whole id, and `init` drew nothing.

| Option | Against it |
|---|---|
| Refuse a line that has been used | Nodes are restored one by one with no network. A note on the machine fails on any other machine. |
| `init` draws half of every restored cluster's id | 0.6.0 takes the whole id from the line, and would refuse the folder after a way back. |
| Mark new lines by an even attempt | 0.5.0's attempts are hashes, so half of its clusters would seem marked. |
| **A line with a plus, for a backup of version 7, leaves half of the id to `init`** | Chosen. It is [how a new cluster gets its id](../design/founding.md#the-first-token-and-the-clusters-id). |

Only the last was built. The line's form is the only branch on the version, in `Origin.of`.

A restored cluster runs vats before `init`, so a node's poster can connect while the id is not whole. It would have ended at its next connection, as if the cluster had been founded anew. Such a welcome now names no cluster. No other client can meet one, since no token exists yet.

**Left.** Two restores of a backup from before version 7 still share an id if they share a line. So do any two until their `init`.

**Tests.** `RestoreRulesTest.aLineThatIsUsedTwiceFoundsTwoClusters`, `OneNodeIT.aRevokedFirstTokenDoesNotComeBackWithASecondRestore` and `RestoredClusterTest.aWelcomeFromBeforeInitEndsNoClient`.
