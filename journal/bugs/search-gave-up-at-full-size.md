# The search for deadlocks gave up at a tenth of the intended size

Found by: a reading of the journal.

**How it showed.** Past about 350,000 waiting steps, with a heap of 4 GiB, deadlocks never ended. Past 700,000 objects, cycles stayed too.

**Cause.** Both graphs were maps and lists in one node's heap.

**Fix.** They are arrays of numbers, in pages. Past an eighth of the heap, the pages come from a mapped file that has no name. What was found is kept there too. Reducing the graph in each kernel first was not built: it would change what nodes send, and a settlement's waits mostly cross kernels.

**Cost.** On three real nodes with heaps of 1 GiB, on a busy machine, one search among three million waiting steps took 91 s and a file of 3.4 GiB, and ended the one deadlock.

**Test.** `DeadlockSearchTest.aSearchEndsADeadlockAmongVeryManyWaits`, `CycleCollectionTest.aSearchGivesWay*`.
