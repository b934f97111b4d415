# Committing on any two syncs

**The problem.** Raft already counted any majority, but a leader released nothing until its own disk had the batch too. That disk is seldom the last, so the wait cost little while all was well.
With one disk at 300 ms a sync, every hop through its kernel waited for up to two syncs.

The worst chain, in milliseconds over its floor, from `bench fault slow-disk --warm-up 25 --seconds 9`. Nine nodes had eight cores of a quiet machine, and the builds took turns.
The later one also has other work on speed, which took about 40 ms off the worst chain with no fault.

| | 4d0a18dd | 4296babf |
|---|---|---|
| `region` | 2,655, 2,657, 2,189 | 151, 95, 105 |
| `spread` | 2,970, 2,697, 2,259 | 1,285, 1,055, 1,348, before the last change below |

## What it crosses

The first version changed three lines, and passed 1,300 random runs. Reading each user of the commit index found the rest.

| Feature | What would have happened | Rule now |
|---|---|---|
| One old disk | **A confirmed commit is lost.** Fay syncs an entry, says so, and restarts on an old disk. Gus answers her gate, and only then syncs it, so the leader releases it. The leader's write fails, and it rejoins without the entry and with no gate. It and Fay elect a log that lacks it. | A follower's acknowledgments show when it has restarted or answered a gate. Entries from before that need the leader's copy, or commit with a later one. |
| Regions | During a move, or for the map in two regions, both followers can be in one region. Losing that region would lose the commit. | Two regions must have it. The map's questions about copies also wait for the leader's own. |
| Memory | Entries wait in the heap for the slow disk, and the bound on batches that await a commit no longer held them. | Commits wait again at 8 MiB or 512 entries. At half of either the leader hands over, and a replica that is far slower is not given the lead back. |
| Release from a follower, and running ahead | Packets went to the follower only after the leader's sync. | They also go once the batch has committed. |
| Checkpoints, snapshots, what the keepers are told | Nothing: they go by what is both committed and on this disk. | Unchanged |
| Backups | Nothing: a cut is confirmed by a majority. | Unchanged |

`AnyTwoSyncsTest` plays the first two, and each case failed with its rule taken out. The first takes four faults within one sync, so random runs are unlikely to meet it.
Those had no slow disk at all, and now do.

| Other ways to close the first hole | Why not |
|---|---|
| The leader forgets a follower's acknowledgments when it is asked at the gate | The question may not reach it. |
| A former leader that lacks a commit passes the gate | Fay would count as whole while the commit has one copy. |

## A wrong guess

I took the slow disk to matter only on the leader. Under `spread` the same node follows two other kernels, and releases their packets in its region.
It was never more than half a second behind, so it counted as keeping up, and each such hop waited for its sync. A follower whose syncs take 60 ms longer than the leader's is now given no packets.
That gave 716, 776 and 769 (69314b82, run by itself), against an aim of 750. Most chains are still over 250 ms late, since each such hop now waits for a round trip between regions.

One of 3,000 new seeds of the log's random runs (500827) waited at the gate. Its network repeated a dead leader's heartbeats for two seconds, so that member still had its vote when another restarted. The storm was wrong to count its six seconds from the death, and [now counts them from the last packet](../bugs/changed-tests.md).
