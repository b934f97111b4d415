# One turn's copies of references and paths filled the heap

**How it showed.** A turn passed a settled list of 1,000 promises in 3,000 small calls. Another made 90,000 calls on a promise that had settled through 1,000 others. Each ended leaders with a heap of 512 MiB.

Found by: an independent tester (a model), on real nodes.

**Cause.** Each message has its own copy of every reference that it leads to, and a ticket and a watch for each unresolved one. A turn's limit counted 8 bytes for that.
Each call also lists the promises that its target came through. That list was pruned only as the promise settled, while they all still existed, and no limit counted it.

**Fix.** `TurnSize` prunes a long list again when a turn or request is about to send it. It then weighs the copies and what is left of the lists against the node's heap, and the turn fails with `TooLarge` if they cannot fit.
A long list also counts towards its connection and its batch.

| Three nodes, heaps of 512 MiB | Before | After |
|---|---|---|
| 90,000 calls through 1,000 promises | A node exits | 3 s |
| 1,000 unresolved promises in 3,000 calls | Two nodes exit | `TooLarge` in 0.6 s |
| The same in 830 calls, just within the limit | Not run | 14 s, under one leader |
| 3,000 objects in 1,670 calls, just within the limit | Not run | 4 s, under one leader |

Paging the sends was rejected on paper: a turn's effects commit together, and each copy takes its fence from the state of that moment. So was sending the list only with the first call, since the recipient can be given one of its promises between two calls.

**Cost.** There is a new limit. Only a promise's home knows that it has retired, so a list from other kernels is shortened a round trip after the first turn that sends it. If that turn is too heavy it fails, and succeeds when tried again.

**Test.** `TurnSizeTest`.
