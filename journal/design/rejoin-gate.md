# The gate for old, empty and damaged disks

Raft assumes that a disk never forgets. A restored disk forgets and looks valid, so each restart asks every other voter
what it has, and backs no log behind the best. The idea is short. These were the holes in its first form.

| Found by | What went wrong | Rule now |
|---|---|---|
| Random runs, 3 in 100 | The best log was a learner's, or its disk was lost a moment later. Its end had never committed, nobody could reach it, and the group waited for ever. | Only voters set the floor. A replica with no leader asks again after 2 s and lowers its floor, but never below a known commit. |
| Random runs, 1 in 7,000 | The group had moved to other members. Its three founders came up empty, agreed that there was no history, and founded it again. Commits were lost. | Unless a leader answers, the members that the node names must answer too. |
| A named test | A group grew from one member. The founder returned empty, believed from the start of the log that it was the only voter, and elected itself with no packet for the gate to drop. | A lone voter's clock does not run while it is below its floor. |
| A named test | After an override, a member returned with commits that the group had given up. MicroRaft answered the leader with its commit index, unchecked. | The leader must show that it has a follower's last commit. If it differs, the follower discards its state. |
| Reasoning | Two damaged replicas would each repair itself from the third, which may be behind. | A replica records that it is impaired until it has caught up. If those could have held a commit alone, the gate stays shut. |

One step of the original design turned out to be unnecessary: forcing an election when the leader believes that a
replica has more than it does. The leader's stale count can commit only entries that it had when it answered, and those
are under the replica's floor. Our feed simply backs up.

## A restart beside a dead node

Asking every voter had a price. With one node dead, a clean restart of another stopped its kernels until an override, which took a three-node cluster down.

**Why it was missed.** It was known, and the manual called it the price of the gate. Random runs brought every node back before they demanded progress, and so never asked for it.

| Option | Verdict |
|---|---|
| A clean stop leaves a mark that the disk is current | A copy of that disk has the mark too, and a crash leaves none. |
| Wait some seconds, and then ask only a majority | An old disk and a follower that is behind are a majority. |
| **The leader commits that the silent voter has left** | Chosen. The gate's rule stands, and the two that remain both have every commit. |

A voter that is silent for three seconds is removed, if two would remain. It returns as a learner within a second of answering. The cost: if one of the two is then lost for good
and the third returns, they need an override, since the third has no vote. Three voters would have gone on. A restart within those three seconds still waits.

The wait was first three election timeouts. Those back off after faults, and a handover began the count again, so storms met a dead voter after six seconds. It is now fixed, and
a leader with a silent voter does not hand over to the preferred one.

On real processes, three times, one node of three was destroyed under load. Five seconds later the others were stopped and killed, singly and together, before and during `nodes replace`. Every kernel
served within 0.7 to 3.3 s of each of the 15 restarts, with no override. In one run the command itself gave up: each new leader of the map takes nine seconds to learn who is alive, and it had 20 s in all. It now has a minute.

## Why the first seconds still need an operator

Voters A, B and C. A falls silent, and B restarts before A has lost its vote. Compare two histories:

1. B's disk is current, and nothing has committed that C lacks.
2. C was cut off for a while, and A and B committed an entry. B then came back on a copy of its disk from before that.

B's disk, C's disk and C's memory are the same in both, and A says nothing in either. So any rule that goes on in the first goes on in the second, where it
loses a confirmed entry that waiting for A would have kept. It makes no difference that C led, since A and B can elect A without it. `GateTest` plays both.
Only evidence from outside those disks can tell them apart, and a loss of power leaves none.

| Evidence that was considered | Why it was not built |
|---|---|
| A clean stop tells one peer where it stopped | Safe only with one witness and a token against late packets, and it covers neither a crash nor the witness's region being the lost one. |
| The last synced position, kept in shared memory | Covers a process's restart, but not a machine's or a container's. It was [built later, and removed](second-failures.md). |
| A clean stop waits until a silent voter has lost its vote | Misses a stop in the first second, and the likelier order, in which the node is down already. |

## A member that had deleted its copy

Four seeds in 140,000 ended with every replica waiting for a former member. The entry that removed it was on all three disks, but none recorded that it had committed, so the gate
still asked that member. It never answered, because the map had ended the move and it had deleted its copy.

A leader was meant to commit once more before it reported a move done. It did that through its kernel, and skipped it when no kernel was running, which was written for the map's own group. But a kernel also does not run
while it waits for the clocks to agree, as after a blackout. A second blackout in the next second then kept the record off the disks.

**Why it was missed.** The rule was in the node, and the log's own runs never delete a copy. It took two blackouts around one move.

Now the log confirms the members itself, with an empty batch, whether or not a kernel runs. It also demands that the latest members are the wanted ones, with no learner. The report used to look only at the committed
voters, so it could have ended a move that had been called off while its newcomer's promotion was on its way.

| Option | Why not |
|---|---|
| Report only while the kernel serves | A replica that refuses to serve could never move. |
| Commit the kernel's open batch | After a failure, it holds half a step. |
| A node with no copy answers the gate as an empty disk | An old lone copy would then pass, on the word of a member that its group had since left. |

## A member that left and returned empty

Seed 60086845 lost commits with one lost disk. A group moved from A, B and C to A, C and D while C's disk was full, and B deleted its copy. A got an old disk, D was down, and
the map gave the group back to B. A, C and the empty B all showed the first voters, so they passed the gate and elected C.

An empty voter already made the gate ask the members that the map wants. But D was now leaving, and those were asked only if nobody had entries. B also exempted itself, as if its own empty disk were the one fault.
Now, with no leader and any voter empty, itself included, the gate waits for every holder that the map names. `GateTest` has both halves.

**Why it was missed.** A deleted copy is an empty disk that no fault made, so it can meet a real one. That takes a move and its reversal while a third replica stays behind.

Reading the fix showed a race. A's old disk has an old map too, which does not name D, and B's answer can arrive before the newer map does. So an answer now carries its map's version, and a replica with entries counts an empty member's answer only under a map as new.

## The founding

Two founders could elect a leader and commit while the third, which had answered them at the gate, had written nothing.
One lost disk then made two empty ones, and the gate stayed shut.

| Option | Verdict |
|---|---|
| The first leader serves nothing until a marker entry is on every founder | Not built. A later leader cannot tell whether the marker reached everybody, and a checkpoint would have to remember it. |
| The first election needs every founder, in the poll and in the vote | Chosen. The stored term is the marker, so no format or packet changes, and the rule only withholds ballots. |

The poll shows that all have joined, so once any disk has a term, two empty disks are two real losses. The vote puts a term
on every disk, so a sound founder with none proves that nothing has committed, whatever a damaged disk may hide. The gate used to
look for entries, and so took two lost disks for a founding if the third had received none. It now looks for a term.
An override waives the rule, for a founder that is gone for good, and these proofs with it.

| Simulated, three replicas | Before | After |
|---|---|---|
| The log's random runs that never recover, of 10,000 with disks lost or restored during the founding | 19 | 0 |
| Start to first commit over 200 seeds, 0.1 ms each way: median, worst | 15, 110 ms | 75, 115 ms |
| The same at 40 ms each way | 490, 490 ms | 490, 495 ms |

The median rose because the election now waits for the slowest founder. Five replicas, which only tests use, take about half a
second longer, since withheld ballots must be asked for again.

**One case was left.** A founder joins, and its log is damaged before either of the others has joined. That looks just like an old
group with two wiped disks and a damaged one, so the gate stays shut. With damage allowed during the founding, 2 of 6,000 of
the log's random runs met it. The file's small size could tell the two apart, but that was too frail a reason to discard a log.
The world's fault schedule does not avoid the case, and seed 60006924 met it in a kernel that was added with a new node.

That founder could only join because the others were at their gates, and there they had heard it say that it had no term. Its later, damaged answer replaced that one.
Now the earlier answer stands, since the first election needs the asker too. That is as safe as losing the later packet. If both of the others
missed that answer, or have restarted since, [a file beside the log](../bugs/damaged-founder-looked-old.md) shows the same.

## A lone founder

An empty replica takes the group's founders for its voters. With one replica that is a majority, so only the map can say that the group
has moved on.

| Found by | What went wrong | Rule now |
|---|---|---|
| Moving a kernel away and back | The founder's folder had been deleted. It founded the kernel again and reported the move done, and the real copy could then be discarded. | With no entries anywhere, the members that are leaving must answer too. |
| Reading that fix | It trusts the node's map. A node whose map file is damaged, or whose disk is empty, starts from the first map, in which the kernel is still its own. `FoundingTest` showed it serving that kernel empty, and a drained founder leading a second group of keepers. | A lone founder founds only under a map as new as the leading keeper's. For the keepers' own group, any other node's version will do. |

A first start of nine simulated nodes with one replica, 40 ms apart, now takes 250 ms, up from 10 or less. One node alone, and three
replicas, take as long as before.

Waiting for the keepers at every start would also cover an old disk, but nodes could then not restart while the keepers are down. 
Groups of three did not wait either, so a region that lost every disk founded its kernels again, and served them empty. Now the keepers record each kernel that a
node says it has run, and founders wait to hear that theirs is not among them. A first start takes two elections in a row. A command that marks a folder as new, like
`initdb`, would cover the loss of every disk in the cluster too, but the first release's steps for founding would stop working.

These remain, and each takes a lost disk where there is one replica, or three lost disks: an old disk that runs a kernel that has since moved ([but cannot displace it](cluster-map.md#ending-a-move));
the wiped founder of a cluster that began as one node; and founders that are all wiped together with the keepers.

## One way to recover

A failed sync, a full disk, a damaged checkpoint and a finished snapshot all end the replica's tasks, close its files and
open them again. Retrying a failed write in place was the alternative. It would have needed a stalled state in the
writer, the store and the leader, and a second one for RocksDB, whose errors persist. Opening again is the path that
every crash test already covers. If the disk still has what the replica remembers syncing, it skips the gate, so a full
disk does not wait for a dead peer.

Linux marks pages clean when a sync fails, so they can be read back although the disk lacks them. The last frame is
therefore written again at each opening. The simulated disk behaves the same way.

## Do the tests notice?

Each safeguard was removed in turn.

| Removed | Random runs that fail, of 300 | Named tests of the gate and disk that fail |
|---|---|---|
| Waiting for answers | 45 | 10 |
| The floor | 35 | 3 |
| The leader's own sync before a commit | 31 | 0 |
| The follower's sync before it acknowledges | 3 | 1 |
| Writing the last frame again | 2 | 1 |
| Telling damage from a torn tail | 0 | 2 |

The last row is as it should be: with peers, the gate makes a shortened log harmless.

## All the rules

An old disk looks like any other, so every restart is suspect. The [manual](../../docs/internals/storage.md#the-rejoin-check) has the rule, and [one entry](../bugs/gate-holes-during-moves.md) the reasons. Before a replica takes part:

1. It asks every other voter and learner what it has on disk. If one is empty and no leader is confirmed, it also asks every member that the cluster
   map names, coming or leaving, and then does not wait for a former voter that the map shows as removed.
2. It takes the highest term, with its vote spent.
3. Until it has caught up with the best log that could be elected, it neither stands nor votes for a log behind that one.
4. A follower that has answered it [releases](../../docs/architecture.md#replicas-in-three-regions) no more packets on the strength of what it had synced before.

A replica that finds no history anywhere also waits for the members that its group is moving away from. Otherwise a group that moved
back to its founders would be founded again, empty. A group with one founder has nobody to ask, and that node's copy of the map may have
been lost. So an empty lone founder also waits until the map's leader has confirmed the copy. The map's own lone founder waits for any
other node.

A replica that is its group's only voter waits for every node that the map gives the group to, even one that is leaving. If its map was old,
and a newer one names others, it returns to the gate. When one of them shows that the group has moved since, it gives up its copy and is refilled.

A voter that is silent for three seconds loses its vote until it has caught up again, so **the others can restart while it is dead**. Two voters
always remain. A restart before then waits for that peer, and so does a new group until all its founders have started. The gate also stays shut if two
of three replicas have empty or damaged disks and the third is not leading, because the third may lack commits.

A founder that has not joined yet has an empty disk too. So a group's first election needs every founder, and while no disk has a
term, the gate opens however many are empty.

A newcomer joins as a learner, and votes once it has caught up. A member that is silent is removed before its
replacement is promoted, and one that answers is removed after. A leader that must leave hands over first. Any leader
resumes a change that another began. Once a change is appended, nothing commits before it does.

### Later rules

Groups of [six](six-replicas.md) drop no voter, and their gate opens on any four sound answers.

Moves, late maps and damage refined the check. Every replica that starts now does this:

1. It asks everybody who may have a vote, by the best log that it hears of: the voters, the learners, and the former voters until the last change is known to have committed.
2. If one of those is empty or damaged, or there is only one voter, the group may have moved on. It then also asks every node that the map gives the kernel to, coming or leaving,
   and its map must be as new as that of any empty replica.
3. It takes the highest term that it heard, and helps elect no log behind the best that could be elected.
4. It stays shut if the empty and damaged disks could have held a commit alone. A replica that meets damage as it runs does not count, if another has all that it had.

A damaged replica that hears of no leader lends the end of its log to any sound one that is behind, so neither rule 4 nor an override loses those entries.

A leader excuses rules 2 and 4, and lets a newcomer skip rule 1. But it is believed only if enough replicas that are past their own gates confirm its term.

A voter whose disk hangs for three seconds loses its vote, as a silent one does. One whose process is only paused, while its machine's TCP still answers, has 15 s.
When a replica moves, the new one catches up and then shares the old one's vote, so no region ever has two votes.

A node whose volume seems unmounted gets no replicas, because mounting it would hide them. It seems so while one of its replicas is empty, is a kernel's only one and does not serve,
or belongs to a kernel that has lost history. A move that would leave most of a kernel's replicas on such nodes is called off once most of its old nodes are up. A drain or a retirement that has no other node waits.

A kernel that has had a lost frame takes no later one from its sender, so calls that were confirmed meanwhile are never dropped as repeats.

To try these rules on more seeds, run `mvn -pl simulator -am test -Dtest=GateStormTest -Dgate.seeds=0-10000`.
