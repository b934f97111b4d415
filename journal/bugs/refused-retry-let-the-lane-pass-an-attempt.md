# A refused retry let the lane pass an attempt that still ran

**Found by** an independent test of the clients, on real nodes.

**How it showed.** The first attempt of a debit outlasted its timeout, and the second was refused for lack of funds. The caller was told `THREW`, the lane's deposit ran, and the first attempt then made the debit. It failed 2 times of 2, under the default policy.

**Cause.** Any answer let the lane go on, since a late attempt was taken for a repeat that its key makes harmless. A refusal changes nothing, so the receiver had stored no key.

| Option | Verdict |
|---|---|
| **The lane waits after any failure, as after giving up, and the failure is `UNKNOWN`** | Chosen. The caller hears on time. |
| Only the lane waits | Rejected. The first attempt can still succeed where the caller was told of a refusal. |
| Hold the failure until the late attempt ends, and try again | Rejected. It delays the caller by up to a minute, and after that minute has the same question. |

**Fix.** Giving up and failing now take one path. A row marks a call whose latest attempt began beside a late one, since word that the late one has ended can arrive before the refusal. A post, or the attempt of a silent worker, is beyond any node's sight, so the manual asks such a receiver to store its refusals.

**Test.** `WorkersTest.aRefusalBesideAnAttempt*`.
