# A key that the first release saved answered any request

**Found by** a review of the journal's admitted costs.

**How it showed.** Under such a key, a request to add 6 got the result of adding 5, and did not run.

**Cause.** That release saved no fingerprint, and the kernel took what it could not compare for equal. It also ignored the client's own objects in a waiting key of the second or third release.

**Fix.** The first is answered with `KeyReused`, as `UNKNOWN`, and the second is compared like any other key.

**Cost.** A true retry of the first release's key gets `UNKNOWN` too. Its row is the same whichever request made it, so no node could do better.

**Test.** `SavedReplicasTest.finishesTheWorkInTheSavedFolders`, for the first.
