# Choosing and changing the placement

**Problem.** The default lost a region's kernels with the region, nothing said so, and the choice was fixed when a cluster was founded.

**It must be named** when the founders are in several regions. The fingerprint covers the value and not the text, so adding `placement = "region"` changes no
identity. A cluster that the first release founded had the same fingerprint before and after, and served its program.

**The file is not edited afterwards.** It describes the cluster as founded, as `nodes` does. Leaving the placement out of the fingerprint would have changed every existing
identity.

**Converting is the planner's ordinary move,** one replica at a time, to another region. Each kernel's leader changes its members through its log.

**A third value, `spreading`.** I first meant to derive "spread" from the seats. But the last step of a conversion, to (A, B, C) with a second A leaving, looks just like a move within
region A of a kernel that is spread already. So the map says `spread` only once every leader has reported its voters. Going back, it says `region` at once, which is the weaker claim.

**Measured** on nine processes on one busy machine, 40 ms between regions, at 400 payments a second: 10 s to `spread` and 8 s back. All 24,000 payments were paid once, and the slowest took 893 ms.
The kernels held little data, and each move copies all of one. This was one run.
