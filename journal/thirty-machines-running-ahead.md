# The safe configuration on thirty machines

## The questions

On one 32-core machine, the nodes share a disk whose syncs take 1 to 5 ms under load, and the host makes its virtual cores wait. Shorter batches only made chains slower there. One machine also carries only half the peak, with five kernels in a region. So it cannot answer these:

1. What are the p99s of the whole peak under `spread`, running ahead and keyed, on 30 four-core machines, for 69739fe7, this build and a bare relay?
2. With a disk for each node, where do the slowest chains wait?
3. What do six replicas cost there?
4. What do a lost machine and a lost region cost at the peak, with no undo rows?
