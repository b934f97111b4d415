# Rescuing vats from a kernel that has lost history

**Problem.** A kernel that lacks a commit which a peer has seen [stops for good](bugs/a-contradicted-kernel-stays-down.md). `abandon` then gave up all its vats, though the lost commit may have touched one of fifty.
Their rows could be exported, but a vat that is made again has new objects, so every reference to it stayed broken.

| Option | Why not, or why |
|---|---|
| The nodes pick the untouched vats | They cannot. Whichever of two vats made the lost payment, all that is left is the same. |
| Each peer saves which vats its frames came from and went to | A row on every call, for a day that may never come. |
| The kernel goes on with the vats that an operator names | Its links, promises and counts would have to be mended while it runs. The two earlier attempts failed on those. |
| **`abandon` moves the named vats out of a copy** | Chosen. |

The command reads the copy that `backup --stopped-kernel` made, and sends each vat to a survivor as the frames of a move. The vat is then like one whose source was lost just after its cut, which the random runs meet all the time.
The survey counts every name again from its holders, so it does not matter what the lost commits did to the vat's counts.

- The rescue comes after the map has abandoned the kernel, so putting the latest folders back cannot make a second vat.
- It comes before the first repair, which lets go of all that the vat held.
- One more survey shows that the vat is in no survivor, as it is if the lost commits moved it, or if the command is being repeated.
- A half-made copy is discarded by the next command or the next leader.
- The target must run the same jar as the copy did, or the rows could be misread.

## What it cannot do

Nothing checks the operator's word. A vat that did run in the lost commits is taken as it was before them, and can pay twice.

A vat that was moving, or had calls or steps waiting, is refused: the lost commits may have run those. So is one that keeps a failed chain with promises in it, and one whose program no survivor has.
The promises whose places were in the stopped kernel break, as in any loss.
