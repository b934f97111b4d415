# A narrow window doubled several times before any credit could close it

**How it showed.** `SurgeFailoverTest`'s scenario broke one of its bounds in 6 of seeds 1 to 40. Up to 4,349 frames were under way for a sink that takes 1,000 calls a second.

**Cause.** A second after the last call that had to queue, a window doubled every 125 ms. Credits are sampled, so 250 ms can pass without one while calls are being delivered, and none comes at the start of a failover.
The window had then grown by a factor of eight or more.

**Options.** Never doubling while credits come would hold a source to the slowest pace if some of its calls are delivered and the others wait behind a promise.

**Fix.** If a credit has come in the last second, a doubling waits for one that comes 125 ms or more after the last doubling. With many credits, or none, it opens as fast as before.

**Cost.** A window whose credits stop opens up to a second later. A narrow connection's row ends with one more number, and the old form is still read.

**What remained**, until [its cause was found](other-frames-took-the-samples.md). In 2 of seeds 1 to 80 one doubling exceeded the test's first bound of 1,500, with 1,788 and 1,982, since the test counts a frame at both ends until it is acknowledged. None exceeded the second.

`SurgeTest` exceeds its bound of 1,500 on the slowed vat's queue in 4 of seeds 1 to 24, by up to 372, for another reason: the first sampled credit that says "behind" can take 300 ms, and the window is wide until then. That was taken for the price of sampling.
It was the price of *random* sampling, whose gaps have no bound. A later change of timing tipped the test's own seed, and the worst of 24 reached 2,511. Samples now fall at multiples of the golden ratio
in a link's sequence numbers, which leaves gaps of at most three lengths. One of seeds 1 to 40 then exceeds the bound, with 1,519. The test keeps its bounds, and runs eight seeds where it ran one.

**Test.** `WindowTest.whileCreditsComeEachDoublingWaitsForOne`. `SurgeFailoverTest` is unchanged.

Found by: the seeded runs in the simulator.
