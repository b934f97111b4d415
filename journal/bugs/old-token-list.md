# `token list` gave an old list with no warning

**How it showed.** A node that was cut off listed a revoked token and missed a new administrator's, and the command exited with 0.

Found by: an independent tester (a model), on real nodes.

**Cause.** It read the copy of whichever node it asked.

**Fix.** It asks the map. If that does not answer, it prints the node's copy, says so and exits with 1.

**Cost.** Without the map, the command takes ten seconds.

**Test.** `TokenListTest`.
