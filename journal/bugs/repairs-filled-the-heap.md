# `abandon` kept all its repairs in the heap

**How it showed.** The command's heap grew with each promise that a loss broke. It also left out of its count those that it broke for vats that had moved.

Found by: a reading of the code.

**Cause.** The survey's tables had moved to temporary files, but not its findings, nor its list of the broken promises' entries.

**Fix.** Both are in pages that overflow to a file. The findings' pages last until their repairs are made.

**Test.** `LimitsOfAbandoningTest.aSurveysRepairsNeedNoMemoryForEachBrokenPromise`.
