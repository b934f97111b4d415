# A neighbour keeps the effects of a batch that an abandoned kernel had taken back

**How it showed.** A vat's turn sent a call to a neighbouring kernel early, and its leader died with that batch unsaved. The next leader ran the turn again, and it called another vat instead. The neighbour was cut off from that kernel
all the while, and the kernel was then lost and abandoned. Both vats got the call.

Found by: a model that read the code.

**Cause.** The neighbour cannot ask an abandoned kernel for a batch's fate, and takes it as final.

**Not fixed.** The neighbour's rows are the same whether that batch was dead, or was final and confirmed to a client. So it cannot choose rightly alone.

| Way | Why not |
|---|---|
| Take such a batch as dead | It may be final, and its effects confirmed. That loses saved data in the usual case to mend a rare one. |
| Ask the other survivors | They would have to save each peer's earlier terms' ends, from every packet. That is a new stored form and a new question, and it misses a second run that only the lost kernel's clients saw. |
| A new leader opens only once every kernel of the old leader's region has saved the fate | This is right. But the new leader never had the batch, and cannot know who got it. So one neighbour that is down or cut off would stop every failover in its region. |

It needs replicas in three regions, a change of leader with such a batch, a cut from the neighbour that lasts until the loss, and the loss of two of that kernel's replicas. `run_ahead = false` rules it out.

**Test.** `RunAheadTest.whatAnAbandonedKernelHadTakenBackIsUndoneAtItsNeighbour` is expected to fail.
