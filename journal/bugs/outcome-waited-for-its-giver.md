# A promise's recipient heard its outcome only after its giver's cut had healed

Found by: a model that operated real nodes.

**How it showed.** Gina passed `p` to Rob, and was cut off before her watch reached `p`'s home. Rob's step on `p` waited for the heal, though he and that home were healthy.

**Cause.** Only the giver asked for the outcome.

**Fix.** A kernel notes the promises that its vats are given, 64 to a row. For each that is unresolved five seconds later, it sends a spare watch. That has the same ticket, follows Rob's fence, and names the position of Gina's watch. It needs cluster version 5.

| What must hold | Why it does |
|---|---|
| The answer covers Gina's calls | Rob's fence has them. If they are lost, the spare is dropped. |
| No watcher outlives Rob's close | His close follows her watch, and the home ignores a spare once hers has passed. A resolved place now sends a close on even if it found one watcher, since its twin may be further along. |
| Rob hears once | A place keeps one watcher for each ticket, and a second answer finds no ticket. |
| Counts add up | A spare adds none, and his release still follows her watch. |

A spare that the home always answered would need no new frame. But in overload every late answer would then come twice.

**Cost.** A commit in which a vat is given another kernel's unresolved promise writes one more row. Each such promise is looked up once more, and costs one small frame if it is still unresolved.

**Test.** `CutOffKernelTest.aStepThatAwaits*` and `aStepThatHearsOfItsPromisePastACutRunsOnceAndLeavesNothing`.
