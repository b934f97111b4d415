# What MicroRaft does, and what the log does around it

MicroRaft was chosen because it runs in one thread, on a clock that we supply. Reading its source showed that several of
its habits would cost us the targets. Each is worked around from outside, and only `Consensus`, `Models`, `RaftClock`
and `Endpoint` import it.

| Its habit | What it would cost | What we do |
|---|---|---|
| `flush` blocks its thread | The kernel stops for every sync | It is told that nothing needs flushing. Votes and acknowledgments are held until they are synced, and nothing counts as committed until the leader has synced it too. |
| One append in flight for each follower | Up to two round trips a commit: 160 ms between regions | `Feed` builds the appends and streams them. MicroRaft's own are dropped. A commit across regions takes 80 to 85 ms, however many overlap. |
| An empty append to all after each commit | Twice the packets | Dropped with the rest. The commit index rides on the next packet. |
| Appends are bounded by count, and it backs up one entry a round trip | Packets of any size; slow catching up | `Feed` counts bytes, and the follower suggests where to resume. |
| Snapshots are lists of chunks, taken on its thread every so many entries | Gigabytes in the heap | Its snapshots are empty. Ours go outside it, and the follower then starts a new MicroRaft node on the result. |
| Heartbeats in whole seconds | Slow failover | One of its seconds is 100 ms. |
| A founder can never be added again, and a member stops when it replays its own removal | A drained node could not return | It is told of no founder but itself, and changes of members name nobody. |

That leaves it elections, log matching, the commit rule and changes of members. Sending any true piece of the leader's
log is safe in Raft, so `Feed` can affect speed but not safety. That was the argument, and the first bug below is the
hole in it.

## Bugs found by the random runs

A run is 40 random faults on one, three or five replicas, checked against a ledger of every batch. It takes about 20 ms.

- **A feed outlived its term.** Its timer fired after the leader was deposed, and sent the next leader's entries under
  the old term. 4 runs in 3,000, caught only because the decoder checks the order of terms.
- **Two snapshots were spliced.** A member that left and returned within a term got a new feed that counted its epochs
  from one again, so a late part of the old snapshot was taken for part of the new. Epochs now belong to the term.
- **The only log that could win never learned the term.** MicroRaft ignores the term in the answer to a poll, and the
  gate dropped the requests that would have told it.

## Bugs found by reading

- **A crash while catching up could stop a replica for good.** A frame recorded only the commit index from before it was
  written, so a restart could find more "uncommitted" entries than MicroRaft's ring holds. The random runs use tiny
  windows and could not reach it. It has a test that failed first.
- A failure in the whole-cluster simulation showed that MicroRaft, restored just before one of its own snapshots, moves
  the head of its ring back over empty slots. It now takes them so often that it keeps a single entry.

## Failover

Simulated time from the leader's loss to the next commit, over 3,000 seeds.

| | Median | p99 | Worst |
|---|---|---|---|
| Machine lost, one region | 920 ms | 1,010 ms | 1,010 ms |
| Process killed, connections closed | 65 ms | 130 ms | 130 ms |
| Machine lost, replicas 40 ms apart | 1,355 ms | 1,450 ms | 1,525 ms |

The silence of 0.9 s outlasts a TCP segment that is lost twice. At 1% loss, 10,000 commits and an idle hour bring no
election.

Across regions the worst case was at first 3,030 ms. Both followers time out together, their polls cross, both win, and
they split the vote, four times over in that seed. Now the lesser of two lets its poll lapse. The first form of that
rule yielded even while the follower still had a leader, which put 300 ms on the p99 within a region (1,310 ms). We
blamed the follower that is fed in batches, and added an immediate retry for it, which did not move that figure.
