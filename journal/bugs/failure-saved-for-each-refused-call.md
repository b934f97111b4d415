# A failure's text was saved once for each call that it refused

**How it showed.** Every call on a failed promise fails with the same texts, of up to 20,000 characters. A turn can make 100,000 such calls, and each result stored its own copy in one batch.

Found by: an independent tester (a model), who read the code behind another bug.

**Cause.** Large arrays are shared by identity, and each row's text was encoded to a new array. Loading the rows made a new string for each.

**Fix.** Equal long texts in one batch are one blob, and a text that was stored apart is interned as it is read. 90,000 calls on a failure of 4,000 characters now take 5 s with a heap of 512 MiB.

**Cost.** A hash of each long text. The format is unchanged.

**Test.** `TurnSizeTest.theCallsOnAFailedPromiseShareItsText`.
