# One turn that saved many values that began alike froze leader after leader

**How it showed.** A turn set 35,000 timers with one text of 525 characters. Two nodes froze for 32 s. With 90,000 calls on a failed promise, no kernel had a leader after five minutes. Nothing was parked, since the time went in the seal.

Found by: an independent tester (a model), on real nodes.

**Cause.** Large arrays in memory are told apart by identity, but were hashed by their first 256 bytes. Each new one was compared with all those before it.

**Fix.** Both ends of an array are hashed, and only the 16 last used arrays with one hash are remembered. Hashing by identity was tried first, but the architecture test rightly keeps that out of the kernel, whose runs must repeat.

**Cost.** An array that has been forgotten is stored again when its row next changes.

**Test.** `BlobsTest.manyEqualArrays*`.
