# Under `spread`, a region that was lost during a move within it could not be given up

**How it showed.** One of four regions was lost while a replica moved between two of its nodes, for a drain, for balance or to reach an heir. `retire --all-in` and `nodes drain` were accepted, and never ended. The kernel served, but stayed one loss from stopping.

Found by: an independent tester (a model), with random changes in the simulator and then on real nodes.

**Cause.** A move needs every new member, and only another node of the same region could take a dead one's place. The two ways out of a region, a follower's crossing and the move to an heir's nodes, both waited for the earlier move to end.

**Fix.** Both overtake a move that waits for a silent node which is being removed. Every node that the kernel had keeps its replica until the new move has ended.

**Cost.** None.

**Test.** `SpreadRetirementTest.aRegionThatIsLostWhileReplicasMoveWithinItCanBeGivenUp`.
