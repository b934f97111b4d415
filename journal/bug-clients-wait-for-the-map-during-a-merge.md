# A retiring kernel's clients wait for the map during a merge

**Open.** Nothing is lost, and no answer is wrong.

**How it showed.** A kernel was merged into a neighbour, and their region was cut off from the map's leader just after the hand-over had begun. A client there got no answer until the heal, though its calls needed no other region.

Found by: an independent tester (a model), on real nodes.

**Cause.** The retiring kernel turns its clients away once it hands over. A client finds the heir only in the map, whose leader must first record the stage `MERGED`.

**What a fix needs.** The refusal would have to name the heir, which changes the clients' protocol. Clients and the gateway would then have to trust that over their map. It was not built.

**Test.** `RetirementTest.aRegionThatIsCutOffFromTheMapDuringAMergeServesItsOwnClients` is expected to fail.
