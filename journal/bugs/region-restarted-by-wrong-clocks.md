# A region that restarted by wrong clocks fired its timers early

**How it showed.** All of one region's nodes restarted with clocks two days fast. A timer of an hour fired at once, though two other regions were up and knew the time.

Found by: a review of the project's known faults.

**Cause.** A whole region is [enough to start by](../design/clocks-of-many-sleepers.md), so that one which is cut off can. It did not first try the others.

**Fix.** A node that has run before also asks two jurors elsewhere. If either disagrees, most of the cluster decides. If they are silent, the region decides when the round ends.

**Cost.** After an outage of a whole region, its kernels start a round trip to another region later, or up to three seconds if one of the two is out of reach. Of two equal regions whose clocks disagree, the one that restarts ahead waits until they are set.

**What cannot be told apart.** A region restarts while it is cut off. It was down for two days, and its timers must fire, or for a moment with fast clocks, and they must not. Its disks, clocks and packets are the same.

**Tests.** `ClocksTest.aWholeRegionThatRestarts*`. `norDoesItIfItIsCutOff` is expected to fail.
