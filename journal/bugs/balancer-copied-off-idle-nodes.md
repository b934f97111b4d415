# The balancer copied replicas off nodes that were hardly busy

Found by: a run on 600 machines.

**How it showed.** About 300 moves were ordered in ten minutes, and evening the counts sent replicas back.

**Cause.** A loop was overloaded by its region's mean, however low that was.

**Fix.** Nothing is copied for load off a loop that is less than a fifth busy. A slow node is charged for the time that it is not there, so it is still relieved. The model's tests of hot kernels pass as they were.

**Test.** `BalanceTest.noReplicaIsCopied*`.
