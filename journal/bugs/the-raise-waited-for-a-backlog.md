# The raise waited for a backlog

**How it showed.** With 175,000 frames on a link, `cluster-version --raise-to 7` had not returned after 45 s, nor after almost five minutes in a heavier run. The payers of that test also created vats.

**Cause.** The raise ends with calls between hosts, and one host's calls to another keep their order. A host's small frames passed a backlog, but a creation with a large argument did not, and all that came after it waited too.
It waited in the shared queue, or in a queue of the host's own with one share among hundreds, or in the merged queue, which overtakes nothing.

In the simulator, 200 payers left about 11,000 frames on a link, which is 11 s of work.

| The raise took, in seconds | No large creations | With them | With them, after a restart of the sender |
|---|---|---|---|
| Before | 0.1 | 7.7 to 11.5 | 2.2 to 9.7 |
| The host's own queue may overtake the shared one | | 7.5 | 9.7 |
| It also has as many shares as the other queues together | | 0.5 to 2.7 | 9.7 |
| **It is also never merged** | | under 3 | under 3 |

**Fix.** The last row. A host works for every vat and for the operator, so it is not one sender among many.

**Cost.** A flood of large creations can take half of a full link.

**What is left.** Hosts' frames that release 0.6.0 had already put in a backlog stay there, so the raise can wait once for that. It also asks each service for its lanes, and that call waits in the service's inbox.

**Test.** `RaiseInABacklogTest`.

Found by: an independent test on real processes, by a model.
