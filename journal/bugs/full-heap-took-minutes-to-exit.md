# A node with a full heap took two minutes to exit

**How it showed.** Two nodes stayed in full collections inside their handler for uncaught errors, so no supervisor restarted them.

Found by: an independent tester (a model), on real nodes.

**Cause.** Nothing bounded the last words, and each allocation for them could take several collections. The reserve that is let go for them was 512 KiB, which frees none of a node's regions of 4 MiB.

**Fix.** The reserve is a 128th of the heap. The turn is accused before anything else is logged, and a thread that allocates nothing halts the process ten seconds after the error.

**Cost.** One idle thread, and two regions of a heap of 512 MiB. The collections before the JVM throws its error are not shortened.

**Test.** `LastResortTest.aProcessThatCannotFinishItsLastWordsExitsAllTheSame`.
