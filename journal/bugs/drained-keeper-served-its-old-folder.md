# A drained keeper served for good from a folder from before the cluster grew

**How it showed.** With one replica, a lone node was copied, the cluster grew, and that node was drained. Started on the copy, it gave a balance of 5 for 1005, though the added node was up.

Found by: an independent test of old folders on real nodes.

**Cause.** Its folder named nobody, and nobody dials a removed node.

**Fix.** Every five seconds the only keeper dials one removed node whose address no member has. It speaks only to a certificate with that node's name, and believes nothing that it hears.
A node with an older map fetches the new one, and exits as removed. If its own map has been changed since, it ranks higher and cannot be replaced. The hello then counts as a [forgotten witness's word](../design/witness-registers.md) against all its kernels.
That needs no receipt, because the present keeper may never have met it. A node that the hearer has removed cannot say it.

**Cost.** One attempt to connect every five seconds, in a cluster with one keeper that has removed a node.

**Test.** `ForgottenPastTest.anOldFolderStopsIfItsNodeHasSinceBeenDrained`.
