# A kernel that lost two nodes on its way to its heir could not be abandoned

**How it showed.** A kernel was being retired into another region when two of its three nodes were destroyed. `abandon` said that it was not lost, gave up its neighbours, and then failed in its repairs.

Found by: an independent tester (a model), on real nodes.

**Cause.** The [move to the heir's nodes](lost-retiring-kernel-took-its-heir.md) names three newcomers at once. Four of six holders answered, and a kernel with no leader counted as lost only if half were silent.

**Fix.** It counts as lost if as many are silent as would be most of its voters.

**Cost.** None.

**Test.** `LossOfARetiringKernelTest.aKernelThatLosesTwoNodesAsItSetsOutCanBeAbandoned`.
