# A node that came back late had a retry parked again

Found by: an independent tester (a model), on real nodes.

**How it showed.** A turn ended two nodes. One came back, the turn was parked, and an operator mended its cause. The other came back only then, and the retry was parked too.

**Cause.** The second node's accusation had another id, so no [dismissal](an-accusation-outlived-its-turn.md) covered it, and nothing said that it was older than the parking.

**Fix.** An accusation carries its turn's time, by the vat's own clock, which never goes back. A node remembers when it parked each of its last 1,024 culprits, once that has committed. It dismisses any accusation of an earlier try, and tells the others.
A retry comes after the parking, so one that stops a node is still parked. That memory also protects an equal call after the retry.
It ends with the node, so a retry brings the time of its parking from its own row, and the node that runs it remembers that too.

**Cost.** A turn that stops a node is listed as parked since then, even if it was parked earlier for another reason. One more number in an accusation, and in a line of `running-turns`. An earlier build's line has none, and is never dismissed in this way.

**Test.** `CulpritsTest.aRetryRunsThough*`, `aRetryRuns*` and `aRetryThatStopsANodeIsParkedAgain`, and `ParkingTest.aRetryIsToldWhen*`.
