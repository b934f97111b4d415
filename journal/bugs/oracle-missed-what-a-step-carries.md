# The oracle took a promise that a waiting step carried as let go

**How it showed.** At d39d57f7, `sim --abandon` seed 82001468 reported that m1662 overtook m402, which had been lost with a region.

Found by: the random runs.

**Cause.** The fault was the oracle's. The sender of m402 had renewed its reference, and then passed on a promise that had settled to that object. So the recipient's calls rightly no longer followed m402.
For one turn, only the arguments of a waiting step held that promise, and a history did not record those. The oracle started a new fork, forgot the renewal, and took m402 from the promise's resolver again.

**Fix.** A history records what each waiting step carries. That also makes the oracle stricter: such a promise keeps its fork, and such a stranded reference must stay stranded. The same run passes with this change alone.

**Cost.** None to the product.

**Test.** `OrderTest.aPromiseThatAWaitingStepCarriesKeepsItsFork` in `oracle`.
