# An override undid the confirmed calls of a neighbour that had only lost power

**Found by** a review of the failure model, which listed it as a loss with no fix.

**How it showed.** Kernel N ran an early batch of kernel K, heard that it was stored, and answered a client. N's nodes then lost power. Two of K's disks were destroyed, and
K was overridden without the batch. N undid its turns, in any of its vats, though all its disks were sound.

**Cause.** That the batch was final was only in N's memory. Its [final mark](../design/final-marks.md) committed about 100 ms after the answer. So N's next leader asked K, which
calls a batch that it lacks dead. It asked only K, so the same happened if just N's leader was lost, and the follower that had heard was not the one elected.

| Option | Verdict |
|---|---|
| Commit the mark before answering | Rejected. It adds the round trip of 80 ms that running ahead saves. |
| Keep N's batches whenever K was overridden | Tried earlier. K then stops for good even if it lost no commit. |
| Keep N shut until an operator decides | Rejected. The operator knows no more than N, and has accepted the loss already. The calls would be lost all the same. |
| Call a batch stored only once all of K's replicas have it | Rejected. Each hop would wait for the furthest region, and a replica that fails at that moment needs the round trip anyway. |
| **Sync the mark on the leader's own disk before answering** | Chosen. Replicas that restart elect the best log, so a power cut keeps it. |

**Fix.** A batch's packets for clients wait until a mark that covers it is on the leader's disk, or has committed. If later batches are still undecided, the mark cannot be a
decision, and waiting for the next batch could take for ever. So it always rides on an empty tentative batch, which repeats the last one's number and needs nothing. 0.6.0 reads that as any other.
A new leader also asks its own kernel's replicas how far the old term is final.

N now keeps its turns, so it contradicts K, which stops and says that it has lost history. That is what happens without running ahead.

**Cost.** One sync on the leader for each answer that depended on an early batch, and one small entry. No hop between kernels waits for it. In the simulator, ten hops in one region took 85.5 ms where they took 84.8. It was not timed on real disks.
The mark first waited for the [sync gap](../design/sharing-syncs.md), and `SharedWritesTest` failed. So the leader now writes it at once, and only sends it with the next entries.

**What is left.**

- N's leader is destroyed within a round trip of the answer, and the follower that had heard restarts too. [No node can tell](../design/losses-with-no-fix.md#a-neighbour-that-ran-ahead-of-two-lost-disks) that from a batch that was never stored.
- Packets for other kernels do not wait, since followers release them before the leader knows. If N undoes one, its receiver contradicts N, which stops and says so.
- Version 5 has no marks. Its test is expected to fail.

**Tests.** `RunAheadTest.anOverrideUndoesNoConfirmedCall*` and `anAnswerDoesNotWaitForALaterBatchToBeFinal`. The test that asserted the loss now runs only at version 5.
