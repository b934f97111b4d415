# No search for deadlocks ran while the map had no leader

**How it showed.** With the map's node down, `cycles --collect` failed after 50 s, and a deadlock in a sound kernel stayed.

Found by: an independent test of the partial search, on real nodes.

**Cause.** The search asked the map whether kernels had been added or abandoned during its cut. And only the map's leader began the hourly one.

**Fix.** From cluster version 5 it then asks the leaders of its cut for their maps' versions instead. A node takes no packet from a kernel that its map lacks, so such a kernel is just one more that is absent.
A node whose check-ins go unanswered runs the hourly search if no earlier node answers.

**Test.** `CycleCollectionTest.aSearchNeedsNoLeaderOfTheMap`.
