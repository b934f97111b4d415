# One region's wrong clocks moved another region's time

**How it showed.** All of the west's clocks jumped two days ahead. The east had one node dead and one that answered slowly. Its timer of an hour fired at once, and its kernels stayed two days ahead.

**Cause.** The [cure for a machine that has slept](stale-time-after-sleep.md), before its release. A node with no majority yet followed any peer whose agreed time was later. A keeper of the map has peers in other regions,
and it did so even when a neighbour had just confirmed its own time.

**Fix.** It follows a later time only if no peer that has answered bears out its own.

**Cost.** Two machines that were suspended together, with both their clocks, bear each other out until a majority of clocks answers.

**Test.** `ClocksTest.aRegionWhoseClocksAllJumpMovesNoOtherRegionsTime`.

Found by: a model that tried to break earlier fixes.
