# A benchmark waits for a starved machine's lead

**Found by** a run of all the tests beside other heavy work. It is open.

**How it showed.** `BenchIT.chainsAreTimedThroughEachFault` timed out after 300 s for `pause`. With three such benchmarks on each four cores, 3 of 21 stopped after "ending the fault".

**Cause.** In all three, a node had logged that a kernel was behind on a starved machine. In the one that was read, the benchmark was in `LocalCluster.awaitHealthy`, which waits until leadership is even.
A starved node [keeps its leads away for five minutes](starved-leaders-that-timers-missed.md), which is as long as the test may take. Any other test that calls `awaitHealthy` on an overloaded machine could wait too.

| Option | Verdict |
|---|---|
| Wait only until every node has rejoined | Not done. It would no longer show that a lead comes back. |
| Count a lead as well placed while its home reports itself slow | Not built. It keeps that check on sound machines, and cures every caller. |

**Test.** None.
