# Where the main job's time goes

## The questions

One machine carries half the peak, and its nodes share a disk and borrow each other's cores. It cannot answer these.

1. **On 30 four-core machines:** with the whole peak in the safe configuration, how much of a machine's time is computing, sending, disk and waiting? Which machines are last, and why?
   [Running ahead was harmful there](thirty-machines-running-ahead.md), and that was never traced. Does a hop wait for a slow machine, for a brake, or for a wave of notices that falls behind?
2. **On 600 two-core machines:** the safe configuration has never had more than ten kernels in a region. What are its p99s beside 69739fe7's and the bare relay's, and what do a lost machine and a lost region cost?
