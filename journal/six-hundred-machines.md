# The peak on six hundred machines

## The questions

On 516 machines a `far` chain's p99 was 633 to 687 ms, about 90 more than on 30 with the same load for each. One machine cannot show why, since it holds only 30 loaded nodes.

1. **On 120 machines:** which part of the tail grows with the number of peers, and which with the most popular account? Does a lightly loaded kernel's wait for a batch pay on a real network?
2. **On 30:** does the whole peak now fit on two cores each, and with which settings?
3. **On 600:** what are the p99s of this build, the third release and a bare relay? What do a destroyed machine and a region that is cut off for 30 s cost?
