# After a second `abandon`, frames went round two kernels for ever

**How it showed.** At d39d57f7, `sim --abandon` seed 82000160 never came to rest. One count went back and forth between two kernels, and left a row at each pass: 552,207 in one kernel after ten minutes.
A call would have done the same, and never been answered.

Found by: the random runs.

**Cause.** A repair tells every kernel where an object is whose way led through a lost kernel. A kernel uses that row whenever its next hop is abandoned. The object's vat then moved on, and was lost with a second region.
Its birth kernel found its next hop abandoned, and sent the frame where the first repair had said. That kernel knew only to ask the birth kernel.

**Fix.** Such a row stands in for a kernel only once that kernel's own loss has been repaired. The repair first turns every row whose object is nowhere to a lost kernel, so that its frames are refused.
Rows of objects that live were already rewritten. In a cluster that has this loop, `abandon` ends it when it is run again.

**Cost.** Between a second loss and its repair, a call whose way leads through the newly lost kernel is refused even if an old row would have been right. A survey has one more repair for each such row, once.

**Test.** `SecondLossTest`, before the repairs and after them.
