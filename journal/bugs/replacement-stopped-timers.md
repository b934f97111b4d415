# `nodes replace` stopped timers until the new node started

Found by: an independent test of the operator's tools, on real nodes.

**How it showed.** Two nodes of three told the time, until the dead third was replaced.

**Cause.** The dead node and its replacement both counted, so two were no longer most.

**Fix.** Most of the nodes that are not leaving are enough too. Half of a cluster still waits: it sees the same whether the other half is dead, or is awake and cut off while it has slept.

**Test.** `FewWitnessesTest.twoNodesOfThree*`.
