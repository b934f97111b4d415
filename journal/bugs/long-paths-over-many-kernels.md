# A loop that went round five or more kernels still failed with `PathTooLong`

Found by: an independent tester (a model), on real nodes.

**How it showed.** A request went round 12 kernels, and each round forwarded its resolver to a new promise. After 10,000 rounds its caller got `PathTooLong`. On two kernels it got the value.

**Cause.** A kernel [prunes](long-paths-of-unheld-promises.md) only its own promises, and did so the less often the longer the whole list was. With K kernels, 4/K promises went for each that came.

**Fix.** How often a kernel prunes a list follows the number of its own promises in it.

**Cost.** One more pass over a long list at each place. Places are looked up no more often than on one kernel.

Such a loop also [sent too many probes](probes-trailed-a-loop.md).

**Test.** `LongPathsTest.aLoopThatGoesRoundManyKernelsGivesItsValue`.
