# A surviving service dropped a call, and made the next one

**How it showed.** A service had passed through a kernel that was later lost. Its calls waited, and failed at `abandon`. Later calls on the same reference were then made without them.

Found by: an independent record of calls on real nodes.

**Cause.** A lane passes each call to the service's queue, in the same vat, and renews that reference first. After a move, those calls left the kernel. The handle still named the old home, and a kernel that the vat had returned to
still had a hint that led away. So they were lost with that other kernel, and the renewal let the next ones pass.

**Fix.** A vat's handles for its own objects come with it: the source drops the positions that have passed, and the target makes itself their home. A hint never turns a handle away from an object that is here.
Any kernel is a valid home, so this needs no version.

**Test.** `ServicesAfterALossTest.aServiceThatHasLeftTheLostKernelDropsNoCall`.
