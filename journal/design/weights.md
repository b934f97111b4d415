# Weighted counts for objects, plain counts for promises

**Problem.** If each pass of a reference sends an increment to its home, the recipient's first call must wait for it. A giver
that is cut off from the home then stalls a recipient that is not.

**Options.**

1. *Halve a weight at each pass.* A directory that hands one object out a million times runs dry after 24 passes, and
   then refills every 32.
2. *Give away the square root.* From 2²⁴ a holder gives 4,096, and can do that about 8,000 times. A chain of hand-overs gets
   4,096, 64, 8, 2 and 1.

**Choice.** The second, with a refill of 2³² that is asked for lazily below 2¹⁰ and is not used until it is known to have
passed. Only a holder that must pass on a weight of one before its refill is acknowledged fences the recipient behind it. The
home itself mints weight directly. These figures are arithmetic, not measurements.

Promises keep plain counts. Passing one must send a watch to its home anyway, so the increment rides in that frame, and the
decrement in the close. The price is that the recipient of a *promise* does depend on the giver's link to its home.

**Lingering without a fence.** An entry whose fence is empty when it is let go has nothing that could be overtaken, so it goes at
once. Otherwise it waits for its link's *passed* mark. That mark is one number, so a link also
[lists the frames that are stuck](../bugs/one-stuck-frame-stops-retirement.md).
