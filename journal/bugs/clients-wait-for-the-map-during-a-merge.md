# A retiring kernel's clients waited for the map during a merge

**How it showed.** A kernel was merged into a neighbour, and their region was cut off from the map's leader just after the hand-over had begun. A client there got no answer until the heal, though its calls needed no other region.

Found by: an independent tester (a model), on real nodes.

**Cause.** The retiring kernel turns its clients away once it hands over. A client found the heir only in the map, whose leader must first record the stage `MERGED`.

**Fix.** Once the heir has confirmed the last page, the retiring kernel answers an attach by naming it. That is the moment at which it asks the map for that stage, and the answer leaves only when it has committed. The client goes by it until its map agrees.

**Cost.** One new message to clients.

**Test.** `RetirementTest.aRegionThatIsCutOffFromTheMapDuringAMergeServesItsOwnClients` (since renamed or removed). It now waits for the merge to begin before it looks at the kernel, which has no leader for a moment while it moves to its heir's node. It also restarts that node during the cut, and starts a new client.
