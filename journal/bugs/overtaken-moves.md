# An overtaken move could not go back, or to a region that it was leaving

**How it showed.** In two ways.

- A move's target died, and a second took its place. That one restarted on an empty folder, and the kernel ran there, where mounting the volume would have hidden it.
- Under `spread`, a region's last node was being drained into a fourth region, which died. Draining the dead node was refused even after the first region had got a new one.

Found by: a model that read the code.

**Cause.** [Calling a move off](moves-ended-on-wrong-folders.md) did not know which nodes to choose among more than a kernel needs. And a node that was being removed counted as holding its region, though nothing can go back to it.

**Fix.** The move goes back to the earliest nodes that it was leaving which are present and sound, if they are enough and fit the placement (`Retreats`). A leaving node holds its region only while it is active (`Crossings`).

**Cost.** None. With too few sound nodes the move [stays under way](move-with-no-way-back-was-settled.md), as before.

**Tests.** `WrongFolderTest.aMoveThatHasOvertakenAnotherGoesBackToo` and `SpreadRetirementTest.aRegionThatIsLostWhileAnotherIsDrainedIntoItCanBeGivenUp`.
