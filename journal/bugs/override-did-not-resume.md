# An override answered "done", and the kernel stayed down

**How it showed.** An intact replica had every commit, and an override changed nothing or was refused: when one of the last two voters was lost with no third replica up, when a lone replica's
destination was lost while it voted, and when the replica without a vote had the longer log. An override also removed a replica's whole floor, so empty newcomers could elect each other beside an intact copy.
Reading found a third fault: the survivors could use a term again that the missing leader had used. If that one returned, its entries matched theirs by term and index, and it kept rows that nobody else had.

**Cause.** An override waived particular rules, and knew one way to a majority: a stand-in for one of two voters.

**The fix.** A replica with no leader calls the roll every two seconds (`RollCall`). Under an override:

- Its floor becomes the best log of any replica that answers, with or without a vote.
- If no ordinary election can choose that log, its owner stands, and needs the vote of every voter that answers. They become the voters. One that would be alone takes in a wanted replica, if one answers.
- That is refused if the absent voters could be serving: if they are a majority, unless they share one region and a voter is elsewhere.
- The term jumps by 100,000. That also tells a survivor that is alone from an old lone copy, which would give way to a member that returns.
- The override lapses after a minute.

Letting the best replica simply append the new members would be shorter, but it could race an ordinary election and undo its commits.

This also mends a guest's or learner's counting as the copy in another region. It has to count, or a dead voter in that region could never be replaced. If the leader's region is then lost, most voters are gone, and
the override used to ignore that copy. Now it is the best log.

**Cost.** An override takes up to three seconds longer. It can leave a kernel on one disk until another replica joins. It must not be given to [both sides of a cut](override-split-a-kernel.md).

**Tests.** `SurvivorsTest`, `OverrideTest`, and the scenario `survivors.txt`.

Found by: an independent review of cedfcb98, by models.
