# Explaining the tail

**The problem.** On 516 machines a chain's p99 was 1.44 to 1.56 times its floor, and `bench chain` could not say on which nodes or in which stage. The options were weighed, not timed.

| Option | Verdict |
|---|---|
| Each node's histogram of commits | Free, but it does not say what the slow chains met. |
| Probes in the loops and the log | They tell a sync from a wait for a thread, but are new code on the hot path. |
| Each hop returns its time | Changes the workload, and a vat cannot see its commit. |
| Trace the timed chains | Chosen. It works on any running cluster, and needs nothing new in a node. |

It is a switch, `--explain`, so that figures without it stay comparable with earlier ones. A chain has eleven spans of about 7 µs each.

**Its limits.** A commit is one part, with its seal, syncs and replication. The commit that returns the result to the client has no span, and counts among the ends.
A turn that begins before the one before it has committed, as within a kernel or when running ahead, ends that one's part, so that the parts still add up.
