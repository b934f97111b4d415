# A hung disk stopped a kernel that had two sound replicas

| How it showed | Cause | Fix |
|---|---|---|
| A follower's disk hangs, another replica restarts, and nothing commits | The follower answered heartbeats, so it kept its vote. It answered the gate only after a sync. | It loses its vote once it is behind and a write has taken 3 s. Meanwhile it answers with what it has synced, which is all that it has promised. |
| The same, but the other replica pauses for four seconds | The leader removed the sound voter, and that change could never commit. | Those that remain must be keeping up. An idle leader first gives them an empty batch to sync. |
| After disks stalled for two minutes, an election took six more | Its timeout was three times the last write, fixed when it began. | It follows the disk at each tick, and takes the quicker of the last two writes. A cap would have stopped elections on disks that are always slow. |
| With two voters in one region and the third dead, a new leader never committed | It fed the newcomer only once it had committed, and the newcomer's gate believed only such a leader. | Guests are fed from the start of a term, and an elected leader can let in one that is no member. |
| The same, but the last voter elsewhere dies as a silent one is removed, and that one returns. Two of 80,000 random runs found it. | A voter was not fed until its removal had committed, which needed its copy. | It is fed once a majority has the removal. |

Making a follower with a hung disk fall silent was the alternative. Then a leader would resign whenever all disks were slow.

**Cost.** One empty batch when a voter of an idle kernel has been silent for two seconds. A dead voter keeps its vote while the other follower is behind.

**Tests.** `HungDiskTest`, and `SurvivorsTest` for the last two rows.

Found by: an independent review of cedfcb98, by models.
