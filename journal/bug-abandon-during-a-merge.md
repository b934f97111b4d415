# `abandon` can wait for ever if the loss catches a kernel's retirement

**Not fixed.** It was seen once in about 8,000 runs of `sim --abandon` (seed 31453, which repeats only on the build of that day). Kernel 1 was being retired when another region was lost.
Every survey then found it in the middle of a move or a merge, for hours of simulated time, so no repair was ever made.

**Likely cause, by reading only.** A survey refuses a kernel whose merge is `SHIPPED`. That phase ends only when every other kernel's earlier frames have passed, and none of a lost kernel's is parked
(`Retiring.haveAnswered`). A frame that waits for a lost one leaves the gate only with the repairs, so each waits for the other.

**A way to try.** Let the survey read a kernel that has shipped all its rows, or let the gate give up on lost frames there without a survey. Either needs an argument about order and weights. There is no test yet.
