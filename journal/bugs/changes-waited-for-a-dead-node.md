# A new kernel, or a replica's move, waited for a dead node for ever

**How it showed.** A node was added within nine seconds of another's death, or with the wrong region in its file. Its new kernel never served, and creating vats hung until an override. And if a node died while
replicas were being copied to it, its drain never ended.

**Cause.** A first election needed every founder, because only that proved that none had history. A node in the wrong region checked in once before it exited. The planner would not move a replica to any
node of its seat, and so not back to the one that it was leaving.

**Fix.** The keepers now know whether a kernel has confirmed anything. While an added kernel has not, two of its three founders may start it after five seconds. A node does not adopt a map that contradicts its
region. A move whose destination is dead or draining goes back to the node that it was leaving, if no other can take it.

An automatic override was not used, since that lets a minority go on, and two could.

**Cost.** None. With one replica, a kernel whose only founder is lost must still be abandoned.

**Tests.** `UnfinishedChangesTest`, `PlannerTest`.

Found by: an independent review of cedfcb98, by models.
