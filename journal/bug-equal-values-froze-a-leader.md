# One turn that saved many values that began alike froze leader after leader

**How it showed.** A turn set 35,000 timers with one text of 525 characters. Two nodes froze for 32 s. With 90,000 calls on a failed promise, no kernel had a leader after five minutes. Nothing was parked, since the time went in the seal.

Found by: an independent tester (a model), on real nodes.

**Cause.** Large arrays in memory are told apart by identity, but were hashed by their first 256 bytes. Each new one was compared with all those before it.

**Fix.** They are hashed by identity too.

**Cost.** None.

**Test.** `BlobsTest.manyEqualArrays*`.
