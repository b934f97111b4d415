# A drain retired a kernel with many quiet vats, as if it were idle

Found by: an independent test of [the fix before it](drain-retired-into-the-busiest.md). It was never released.

**How it showed.** A dead node's drain retired a kernel with 200 even vats and 1,200 calls a second. It kept the other kernel of that node, which had one vat and 150 calls a second. That happened in two runs of two.

**Cause.** The command summed only the few busiest vats, which `status` lists. In the simulator, 100 vats that took a quarter of a core counted as 1.3% of one. A kernel with no leader counted as idle, too.

| Option | Verdict |
|---|---|
| List more vats | Any limit has the same flaw, and `status` grows. |
| Let the map's leader choose, by the balancer's measure | It needs a new request, and the command names the kernels before it changes anything. |
| **Each leader reports the time of all its vats** | Chosen. It is an `Optional` at the end of a message, so it needs no cluster version. |

**Fix.** The command uses that sum. A kernel with no leader counts as the busiest. One that 0.6.0 leads is still judged by its busiest vats.

**Test.** `KernelLoadsTest`.
