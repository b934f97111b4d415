# `abandon` failed for ever if the loss caught a surviving kernel's merge

**How it showed.** Once in about 8,000 runs of `sim --abandon`, every survey found a kernel in the middle of a merge, so no repair was ever made.

**Cause.** A survey cannot read a kernel that is handing over its rows. That phase ended only when the heir had answered and all its earlier frames had passed.
One of those followed a lost frame, and so could pass only with the repairs. Each waited for the other.

**Fix.** While repairs are awaited, the heir's answer is enough: it shows that the heir has every row. The next phase can be surveyed, and it waits for
those frames and for the repairs in any case.

**Cost.** None.

**Test.** `LossDuringMergeTest` (since renamed or removed). The seed that found it also passes, on the build of that day with this fix.

Found by: the seeded runs in the simulator.
