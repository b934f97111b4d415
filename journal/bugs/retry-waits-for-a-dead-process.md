# A retry of `once` waits for a promise that only the dead process would have had decided

**How it shows.** A process passes a vat's promise in a keyed call, and dies before it makes the call that decides that promise. The next process passes a new one. Its retry has no answer, though the first call has run.

Found by: an independent tester (a model), as a lead. The simulator confirms it.

**Cause.** References are compared by what they settle to, so the comparison waits for both requests' promises. The dead process's own promises break, but a vat's stays undecided while the vat keeps its resolver.

**Not fixed.** The kernel cannot tell such a promise from a slow one. To let an unsettled promise match any other would give a different request the first one's answer, in place of `KeyReused`.
The wait ends when the promise settles or an operator breaks it. A program avoids it by getting the promise inside the block.

**Later.** [Keyed requests now wait in the client](../design/keyed-requests.md), which ended this.

**Tests.** `OnceTest.aRetryIsAnsweredThoughTheDead*`.
