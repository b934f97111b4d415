# A move failed if its target began to retire

**How it showed.** A drain began to retire a kernel while a vat was on its way there. The move failed with `MoveFailed`, though the same request a moment later took the vat to the heir.

Found by: a check of the promises on real nodes, by a model.

**Cause.** The directory chose the target once. The vat's kernel rightly gave the move up when it heard of the retirement, and nobody chose again.

**Options.** Listing this among the causes of `MoveFailed` was tried first. That weakened the third release's manual, and left an operator's script to fail for a choice that the cluster had made by itself.
The vat's kernel cannot turn to the heir, since the heir may lack the program, or be in another region than the one that was asked for.

**Fix.** The directory chooses again from the first request, 200 ms later, and until its map agrees with that kernel's. The move keeps its place among the requests about its name.
A move for balance still fails, since it is asked for again anyway.

**Tests.** `RetirementTest.aMoveGoesToTheHeir*` and `aMoveToARegionDoesNotFollow*`. Random runs no longer excuse this failure.
