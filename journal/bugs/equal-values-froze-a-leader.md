# One turn that saved many values that began alike froze leader after leader

**How it showed.** A turn set 35,000 timers with one text of 525 characters. Two nodes froze for 32 s. With 90,000 calls on a failed promise, no kernel had a leader after five minutes. Nothing was parked, since the time went in the seal.

Found by: an independent tester (a model), on real nodes.

**Cause.** Large arrays in memory are told apart by identity, but were hashed by their first 256 bytes. Each new one was compared with all those before it.

**Fix.** Both ends of an array are hashed, and only the 16 last used arrays with one hash are remembered. Hashing by identity was tried first, but the architecture test rightly keeps that out of the kernel, whose runs must repeat.
Forgetting the rest made a new bug, which another tester (a model) found on real nodes: 20,000 calls that passed 20 alike values of 50 KB in turn stored 1 GB, and filled the heap. So the rest are kept in a map that is sorted by their bytes, and equal ones share a blob.
Comparing them only within a batch was not enough, since the copies fill a batch after a few rows.

**Cost.** Where over 16 arrays look alike, each look-up compares their bytes.

**Test.** `BlobsTest.manyEqualArrays*`, `alikeArrays*` and `rowsOfAlikeArrays*`.
