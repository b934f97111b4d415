# Rescuing vats from a kernel that has lost history

**Problem.** A kernel that lacks a commit which a peer has seen [stops for good](../bugs/a-contradicted-kernel-stays-down.md). `abandon` then gave up all its vats, though the lost commit may have touched one of fifty.
Their rows could be exported, but a vat that is made again has new objects, so every reference to it stayed broken.

| Option | Why not, or why |
|---|---|
| The nodes pick the untouched vats | They cannot. Whichever of two vats made the lost payment, all that is left is the same. |
| Each peer saves which vats its frames came from and went to | A row on every call, for a day that may never come. |
| The kernel goes on with the vats that an operator names | Its links, promises and counts would have to be mended while it runs. The two earlier attempts failed on those. |
| `abandon` moves the vats that an operator names out of a copy | Built, and taken out again. |

## The attempt

Commit 45d60c26 had the command read the copy that `backup --stopped-kernel` makes, and send each named vat to a survivor as the frames of a move. An independent test on real nodes then found two faults.

- **A vat that the lost commits never touched still answered wrongly.** Before a peer contradicted its kernel, it had sent a call at a position that the lost commits had used. That call never ran, and after the rescue its next one did.
- With two stopped kernels, the first one's rescue barred the second's for good.

Both may have cures: strand each reference that has unacknowledged frames in the copy, and read several copies at once. But nothing can check the operator's word, and a vat that did run in the lost commits would pay twice.
So the kernel's loss stays loud and whole. Its rows can still be exported.
