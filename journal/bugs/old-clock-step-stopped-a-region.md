# A step of the clocks that was long over stopped `now()` in a region that was left alone

Found by: an independent test of the [new rules on time](../design/clocks-of-many-sleepers.md), on real nodes. No release had it.

**How it showed.** All six clocks stepped by 5 s. Half a minute later one region went down, and every `now()` in the other waited.

**Cause.** After a sign of a later time, only most of the cluster can confirm the time. A node asked only when a kernel needed it, so an idle one kept that state for any length of time.

**Fix.** It asks by itself, within a second.

**Test.** `ClocksTest.aStepThatIsLongOverDoesNotStopARegionThatIsLeftAlone`.
