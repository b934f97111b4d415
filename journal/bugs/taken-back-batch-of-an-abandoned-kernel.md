# A neighbour kept the effects of a batch that an abandoned kernel had taken back

**How it showed.** A vat's turn sent a call to a neighbouring kernel early, and its leader died with that batch unsaved. The next leader ran the turn again, and it called another vat instead. The neighbour was cut off from that kernel
all the while, and the kernel was then lost and abandoned. Both vats got the call.

Found by: a model that read the code.

**Cause.** The neighbour cannot ask an abandoned kernel for a batch's fate, and took it as final. Its rows are the same whether that batch was dead, or was final and confirmed to a client.

**Fix.** Just before a spread kernel opens under a new leader, that sends a **testament** to all three keepers: where each earlier term's early batches ended. It repeats it until the map has saved it. A keeper that does not lead holds it, in case it comes to.
A kernel that needs an abandoned one's batch asks the map for the testament before it decides. The map takes none once the kernel is abandoned, so all get one answer.

| Other way | Why not |
|---|---|
| Take such a batch as dead | It may be final, and its effects confirmed. That loses saved data in the usual case to mend a rare one. |
| Ask the other survivors | They would have to save each peer's earlier terms' ends, from every packet. It misses a second run that only the lost kernel's clients saw. |
| A new leader opens only once every kernel of the old leader's region has saved the fate | It never had the batch, and cannot know who got it. So one neighbour that is down would stop every failover in its region. |
| It opens only once the map has saved the fate | Calls would no longer go on while the map is down. |
| It opens once either has | The loss of a region while one more keeper is down would stop every kernel that was led there, though each has two replicas. That is two passing faults, and this bug takes a cut and two disks. |

**Cost.** Four small messages and a commit of the map for each change of a spread kernel's leader, and none on its path. A row among the keepers' for each such kernel. A kernel that has run on an abandoned one's last batches opens only once the map has answered.

**It was not enough.** It still happened if the new leader reached neither the neighbour nor a keeper. The leader now [waits for the map](../design/running-ahead-and-the-map.md).

**Tests.** `RunAheadTest.whatAnAbandonedKernelHadTakenBackIsUndoneAtItsNeighbour` and `aFinalBatchIsKeptByANeighbourThatNeverHeardOfItsFinality`.
