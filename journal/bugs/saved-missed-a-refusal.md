# `saved()` succeeded after a request that was refused

Found by: an independent check of the record.

**How it showed.** A thread had several `saved()`s open. One completed for requests that never ran.

**Cause.** A thread had one refusal, which its next `saved()` to finish took, even one from before the request.

**Fix.** A refusal is kept for the `saved()` that follows its request.

**Cost.** None.

**Test.** `CloseTest.eachOfSeveralOpenSaveds*`.
