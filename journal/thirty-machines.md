# The whole peak on thirty machines

## The questions

One 32-core machine carries half the peak with a `far` median of 541 ms and a p99 of 669 to 859. Its nodes share one disk, borrow each other's cores and have no real network, so it cannot answer these:

1. What are the p99s of the whole peak on 30 two-core machines, for this build, the third release and a bare relay? Where do the slowest chains wait, and is any leader deposed falsely?
2. What do a destroyed machine and a region that is cut off for 30 s cost there?
3. Under `spread`, does running ahead pay where round trips are real?
4. Do 30 eight-core machines carry the peak with `spread`, keyed chains and default settings within 540 ms, and a destroyed region within 2.5 s?
