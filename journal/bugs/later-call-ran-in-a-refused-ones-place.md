# A later call ran in a refused one's place once the lane was let go

**Found by** an independent check of clients' records, on a real node. The manual had it as a caveat.

**How it showed.** A vat asked for its lane in each turn. A full service refused `open`, the vat renewed nothing, and `deposit` ran. In a Java client, the garbage collector decided whether it would.

**Cause.** A break lasted only while the caller held a reference to the lane.

| Option | Verdict |
|---|---|
| **The caller keeps the break until `renewService`** | Chosen. It moves with the vat, and covers cuts, which the service never sees. |
| The service keeps it for each caller | Rejected. A call through a promise does not name its caller. |
| Keep the break for some time | Rejected. The later call would still run, only more rarely. |

**Fix.** A vat's noted break holds its entry, from cluster version 7 on. A Java client keeps a map of its broken lanes. A flush now fails behind a refused call, and a cut counts as a break though the flush has passed it. A request that finds no service, or is not allowed, breaks nothing.

**Cost.** A program that renewed a lane by letting it go must call `renewService`. [The design](../design/lanes-that-nobody-holds.md) has the rest.

**Test.** `BrokenLanesTest.aVatThatKeepsNoLane*`, `aVatThatWasRefusedOnALaneThatItWasGiven*` and `aClientThatHasReleased*`, and `LaneAskingRunsTest`.
