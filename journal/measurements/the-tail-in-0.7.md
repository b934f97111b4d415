# The tail in 0.7.0, on separate machines

## The questions

One machine carries half the peak, and its nodes borrow each other's cores. It cannot answer these.

1. **On 30 four-core machines, before the changes:** where does a chain's time go, beside 5aeaba948 and the bare relay? What happens when one machine is stalled for 40% of the time? What do six replicas cost?
2. **On the same, after the changes:** are the targets met, calm, with a stalled machine, and after a power cut, a destroyed machine, a slow disk and a cut region?
3. **On about 500 two-core machines:** does running ahead still do harm? Its tail there came from the number of kernels in a region, which 30 machines do not have.
