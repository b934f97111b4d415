# Loops that kept a result, forwarded a resolver or moved failed with `PathTooLong`

Found by: an independent tester (a model), on real nodes. A model that read the code found the case of moves.

**How it showed.** `return last = later().step(n - 1)` ran 10,000 rounds, and its caller got `PathTooLong`. So did a retry loop that forwards each resolver to a new promise, and a loop of calls and steps whose vat moved a dozen times.

**Cause.** Each round's promise forwards to the next, and joined the `via` of every watch and call on its way. Only settled entries' lists were pruned, and only of retired promises. These do not retire, since the caller's result holds the whole path.
A step's result also stays behind when its vat moves, and with it the count of rounds, so 256 more were pinned.

**Fix.** A place counts how many of its handles are forwarders'. If all are, no program waits to be told of it. Now and then, a kernel takes such promises of its own out of a long list that passes. The list must still find cycles, so a promise stays if its hash is below all later ones: the lowest of a cycle is there when the frame comes round.
A step's resolver takes the count of rounds along when its vat moves.

**Cost.** An optional number at the end of a place's row, and of a resolver's entry.

**Left.** Such a loop keeps one forwarder for each round while its first result is held. If two kernels each keep the result of a call to the other, the watches of earlier rounds trail the loop, and its cost is quadratic.
Counts that have been [through a loss](long-paths-after-a-loss.md) no longer say whose they are, so such promises are taken out only once they have retired.

**Test.** `LongPathsTest`, and `DeepStepsTest.aLoopWhoseVatsMoveTimeAndAgainRunsInConstantSpace`. The test of `PathTooLong` used a path that nobody held, so it now runs during a loss.
