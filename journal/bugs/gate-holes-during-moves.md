# One old disk lost commits while a kernel's members changed

**How it showed.** In directed schedules, with one old or empty disk:

| Schedule | Result | Cause |
|---|---|---|
| A learner is promoted and elected, and the voters that the restarted replica asks never hear of it | A lost commit, or two leaders of one term | Learners were asked only beside two voters. |
| A follower releases a batch, and its removal reaches only a learner | The batch is undone | The floor came from the voters of the best log, which left that follower out. |
| The power fails while a learner is promoted in another's log, but not its own | Nobody can be elected | Its log was the floor, and it cannot stand. |
| Two disks are emptied beside a leader that was frozen and replaced | Lost commits | A replica's own word that it leads was believed. |
| Two disks are emptied, and the third log has one of them as a learner | Lost commits | Only voters were counted. |

Reading for more of the kind found three more. A deleted copy that is made again was doubted only as a voter, and not as a learner or a former voter. It was doubted only while it had no entry, and not
until it had caught up. And a frozen leader could excuse it.

**The fix** is one rule, which the [manual](../../docs/internals/storage.md#the-rejoin-check) states. Each part follows from two facts:

- Members change one at a time, and only after the last change has committed. So whoever holds a forgotten vote or acknowledgment is a voter, learner or former voter of the best log, unless a whole
  majority has forgotten a change. That takes a deleted copy beside the old disk. It shows as empty, and then the map names who has the group.
- New members commit nothing before the entry that names them. So every copy that counts is a log whose owner votes in it, and the best such log can be elected.

A leader is believed only if those who have not confirmed its term are too few to have elected another. Only a replica that is past its own gate can confirm a term, so an answer now says whether it is.
Asking the leader's clock was the alternative. But a frozen process reads its queued acknowledgments when it wakes, and they look fresh.

**Cost.** A replica that restarts also waits for a learner, until the leader has dropped a silent one after three seconds. Two disks that are lost within a second of each other now wait for an operator
although the third still leads. The answer at the gate has one more flag.

**Tests.** `GateDuringMovesTest`, `UnelectableLogTest`, `TwoEmptyDisksTest`, `FormerHolderTest` and `LostRegionTest`.

**Random runs.** The log's storms never deleted a replica, or gave one a late map. `GateStormTest` does, and also hangs disks, aims cuts at single links, and overrides. Plain random faults found only the first row below.
The others took rounds that leave a member behind and return to it, or that ambush an election. Each rule was taken out in turn:

| Without | Runs that fail |
|---|---|
| Asking the map's nodes beside an empty disk | 113 of 4,000 |
| Waiting for a map as new as an empty replica's | 235 of 5,000 |
| Confirming a leader's term | 163 of 5,000 |
| Asking learners | 2 of 8,000: a lost commit, and two leaders of a term |
| The new floor | None of 13,000. With a round in which a follower that is not heard releases batches as it is moved away, 52 of 1,000 that span regions. |

Found by: an independent review of cedfcb98, by models.
