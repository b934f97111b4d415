# The search for cycles ended the node that ran it

Found by: an independent test of the kernel, on real nodes.

**How it showed.** 4,000 steps each awaited the same 1,000 promises. The node ran out of a heap of 128 MiB while they only waited.

**Cause.** The search gives up past an eighth of the heap, but `WaitGraph` counted its nodes and not its four million edges.

**Fix.** Edges count too. A search that was skipped, for this or any other reason, now shows in `vatline status` until the next one. It travels as an optional part of the node's report, which the last release ignores.

**Test.** `WaitGraphTest`, and `CyclesIT.aSkippedSearchShowsInStatus`.
