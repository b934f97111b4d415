# A raw call to a kernel that does not exist stayed queued for ever

**How it showed.** A hand-made client named the host of kernel 20,000. The frame stayed in an outbox, and the kernel went on probing.

**Cause.** A host needs no place in a c-list, and the kernel did not know which kernels there are.

**Fix.** A client's request fails with `IllegalAct` if it calls the host of a kernel that is neither its own nor on the node's map. It costs nothing. A frame that is queued already stays.

**Test.** `AbsentHostTest`.

Found by: an independent review of cedfcb98, by models.
