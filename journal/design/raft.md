# Raft: from a library to a core of our own

**The problem.** The first release could lose released batches during a move, with two partitions and no crash. MicroRaft commits on two of
four voters. That is safe while the next election needs three. But a change of members takes effect when it is appended, so a cut-off leader
with an uncommitted removal counts three voters, and wins with two that lack the commit. A written schedule lost batches in 50 of 50 seeds.

## Why 100,000 seeds missed it

- A group has four voters for about one commit of each move. The loss needs a partition in that moment, and another just as the next leader
  is elected. Faults came at random times, tens of milliseconds apart or more.
- The commit rule was the library's, and no test of ours looked at it.
- On whole clusters, a lost entry showed only if a program had depended on it.

Now `FaultAimer` reads the replicas' packets, and strikes when a vote is granted, an election is won, members change, or a handover or a snapshot
begins. After one fault it usually waits for the next election, and strikes again. `CommitCheck` demands that each leader begins with all that earlier
ones committed. `RandomFaultsTest` puts the old quorum back in a copy of the code: storm 51 was the first to find it.

## Options

| Option | Verdict |
|---|---|
| Demand three of four, from outside the library | Done first (c293990). It was one more workaround. |
| Another library | Not tried. It would have to run on our clock and thread, stream appends and keep our files, and elections and commits were about to change. |
| **A core with no I/O** | Chosen (65408eb). `Raft`, `LeaderState`, `FollowerState` and `FollowerProgress` came to 885 lines, and six classes of 837 went. No stored format changed. |

MicroRaft had been left with elections, log matching, the commit rule and changes of members. All else was worked around:

| Its habit | What it would have cost |
|---|---|
| `flush` blocks its thread | The kernel stops for every sync |
| One append in flight for each follower | Up to two round trips a commit: 160 ms between regions, against 80 to 85 |
| An empty append to all after each commit | Twice the packets |
| Appends are bounded by count, and it backs up one entry a round trip | Packets of any size, and slow catching up |
| Snapshots are lists of chunks, taken on its thread | Gigabytes in the heap |
| Heartbeats in whole seconds | Slow failover |
| A founder can never be added again | A drained node could not return |

## How the core is tested

| Test | Covers |
|---|---|
| `log/src/test/scenarios` | Text files with their transcripts: figures 7 and 8 of the paper, competing changes, four voters, crossing polls |
| `PartitionsTest` | Every change of one to four voters under every two partitions, and 1,000 random orders of packets, syncs and crashes |
| [Mutation](../measurements/mutation-testing.md#the-raft-core) | What those two would notice |
| Storms | 40 random faults on whole replicas, checked against a ledger of every batch |

## Raft's own rule was not enough

Aimed faults then found a loss in the new core, in one of 50,000 runs. A leader of two voters promoted a learner. As the paper allows, it at once counted
the learner's copies of earlier entries, and committed three that the other voter lacked. The learner never got its promotion. The leader came back with an old
disk, and the only copy of those commits was then on a replica that could not stand.

The paper assumes that no disk forgets, so its leader would have kept them. Here **an entry commits under new members only together with the change**, just as an earlier
term's entry commits only with one of this term. Whoever counts toward a commit therefore knows that it votes. Entries that are in flight at a change wait for it, which is one round trip at most.
Letting a learner's log set [the floor](rejoin-gate.md) was the other way, but nobody could then have been elected.

## Bugs in the first design

Storms found the first three, and reading the fourth.

- **A feed outlived its term.** Its timer fired after the leader was deposed, and sent the next leader's entries under
  the old term. 4 runs in 3,000, caught only because the decoder checks the order of terms.
- **Two snapshots were spliced.** A member that left and returned within a term got a new feed that counted its epochs
  from one again, so a late part of the old snapshot was taken for part of the new. Epochs now belong to the term.
- **The only log that could win never learned the term.** MicroRaft ignores the term in the answer to a poll, and the
  gate dropped the requests that would have told it.
- **A crash while catching up could stop a replica for good.** A frame recorded only the commit index from before it was
  written, so a restart could find more "uncommitted" entries than MicroRaft's ring holds. The random runs use tiny
  windows and could not reach it. It has a test that failed first.
- A failure in the whole-cluster simulation showed that MicroRaft, restored just before one of its own snapshots, moves
  the head of its ring back over empty slots. It now takes them so often that it keeps a single entry.

## Failover

Simulated time from the leader's loss to the next commit, over 3,000 seeds, measured with MicroRaft. The core keeps these timeouts.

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

## When a follower has caught up

A follower used to count as caught up if it had synced all that the leader had appended half a second before. A soak on a
starved machine then waited a minute for its replicas after a short cut. It happened again with the whole cluster on one
core beside 14 busy loops. No connection was stuck, as we had suspected: the followers kept streaming, but one write of
the log took 0.4 to 1.4 s.

The rule blamed followers for slowness that the whole group shared, and it governs more than the status. In the simulator,
with every sync at 0.6 to 0.8 s and steady writes, a member that had lost its vote did not get it back in a minute, although
its log was ahead of the commit index. So a slow, busy group could not repair itself.

A follower now owes what had *committed* half a second before. That alone would excuse two followers whose stalled disks hold
up every commit, so the old rule still applies when nothing has committed for a second.

That mends the simulated group, but not the starved soak. Beside 14 to 16 busy loops it failed in 2 of 8 runs with either
rule, since one follower is then often more than half a second behind the other. In two runs where the loops were stopped
50 s after the cut, the cluster was whole within six seconds.

## Packets

The first byte has the format in its high four bits and the kind in its low four. The fields are those of the records in
`Message.java`, in order. A packet is at most about 512 KiB.

| Kind | Message | Kind | Message |
|---|---|---|---|
| 0 | Append | 5 | TakeOver |
| 1 | Appended | 6 | Ask |
| 2 | Mismatch | 7 | Answer |
| 3 | Canvass | 8 | SnapshotPart |
| 4 | Ballot | 9 | SnapshotProgress |
| | | 10 | Release |
