# An idle holder can need a kernel that its vat has left

Found by: the [runs with bystanders](../design/crossed-runs.md#bystanders), in 3 of 300.

**How it shows.** A vat moves to a kernel and away again, and that kernel is then cut off. A call from a holder that has been idle meanwhile waits until the kernel is back.
So does a `once` on a new lookup, in a session that still has such a reference. The vat, its name and its caller need nothing else of that kernel.

**Cause.** A move is [published](../design/moving-vats.md) to the kernels that have ever sent to its source. The holder's kernel heard of the first move, and not of the second, since it had never sent to the kernel between.
A first guess was that no idle holder hears of a move, and a test of that passed.

| Option | Verdict |
|---|---|
| Tell every kernel of each move | It narrows the gap, at a packet to 600 kernels for each move. The word is not saved, so a kernel that was away would still miss it. |
| Ask the vat's first kernel when the old one is silent | Calls that are already in the old kernel's link must come first, so only a reference with none could turn. It needs a new frame. Not built. |

**Still open.** No call is lost or reordered. The runs with bystanders send only POSTs to a vat that has left the stopped kernel.

**Test.** `StaleHolderTest.aHolderThatHasBeenIdle*` is expected to fail.
