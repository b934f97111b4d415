# Six replicas

**The problem.** Among 600 machines, two fail together sooner or later. With three replicas that can lose a kernel, and a power cut that one machine does not survive stops kernels until an operator overrides them.
The cause is [the gate](rejoin-gate.md): any restarted disk may be old, and two majorities of three may share only that disk. [Two designs](second-failures.md) to mend that within three replicas lost commits.

**The decision.** A group may have six votes, of which every commit and election needs four. Any two such quorums share two replicas, so one of them may have forgotten.

| Replicas | Of 14 simulated faults, outlived with no operator | Verdict |
|---|---|---|
| Three | 1 | Kept for small clusters |
| Five | 8 | Rejected. Two majorities may share only the old disk, so every restart must still hear everybody. It failed every power cut with a dead machine. With the relaxed gate, 7 of 400 storms went wrong. |
| Five and a witness | Not built | A witness would have to store the log, so it saves little. |
| Flexible quorums | Not built | Quorums that share two and outlive one region of three need six members, however they are shaped. |
| **Six** | 12 | Chosen. The other two faults are a region and one more machine. An override then loses nothing. |

An exhaustive model with no gate, two elections and one old or duplicated node found six safe in 9.8 million states, and lost a commit with five. None of 3,000,000 random walks with moves lost one.
It also showed that an old disk counts as a fault until it has caught up, and any frozen rival has timed out.

## The four rules

| Rule | Without it | Where |
|---|---|---|
| A silent voter keeps its vote. | Five votes cannot spare a forgetful one. | `Members.isFixed`, `MembershipChanger.mayDropVoter` |
| A move shares one vote between the old replica and the new. | Five or seven separate votes lost commits in the model. | `MembershipChanger.sharesVote` |
| A voter grants one vote in a term, even to the same node. | Two processes of one node both win. | `Raft.answerVote`, for every count. A candidate of 0.5.0 also asks once a term, so only a duplicated packet is refused. |
| A packet leaves only after four copies. | Its batch can be lost after others have seen it. | `release/Route` |

**The mark is in the log,** since a moving group of three can briefly have six voters, and a node's map may be old. Six founders begin with it. A group that grows passes through five and six votes under the strict gate, and
then commits the mark as a change of its own. The mark's form is one that 0.5.0 refuses, and only version 6 or a configuration that 0.5.0 refuses can ask for six.

The first design let a marked group shrink only by an override. A leader may now also lift the mark, if the map wants fewer replicas. That entry commits on four before any vote goes. So a replica that ever promised anything
to a smaller group hears of that entry from any three others, and then uses the strict gate.

**The gate** of a marked group opens on any four sound answers, after one second. Safety does not need that second. It lets two old disks hear a third that is current. Three empty disks still shut the gate.
An [override](overrides.md) then needs three sound disks, which must have every commit.

## Packets between regions

With three replicas, a leader and one follower are a majority, so that follower [releases](../../docs/architecture.md#replicas-in-three-regions) packets. With six, the leader waits for its neighbour's sync, and the packet then passes
through both followers of its region. If one of those three is down, a follower in the third region takes its place. That hop takes 80 ms, which is the least that four copies allow, where waiting for the commit takes 120.

Entries go to one follower of a distant region, which passes them on at once. Raft allows any delay or loss of an `Append`, so this cannot affect safety. Answers and heartbeats go straight, so a dead carrier causes no election.
A follower that falls behind in this way is fed directly, [until a heartbeat has come that way](../bugs/a-cut-between-neighbours-stalled-calls-again-and-again.md). A dead leader is also replaced from its own region if possible, where its callers are.

These are simulated ten-hop chains on 15 nodes, running ahead. Times are the median and p99 in milliseconds.

| | Within a region | Between regions | Bytes between regions for a hop |
|---|---|---|---|
| Three | 91, 94 | 469, 476 | 4,688 |
| Six | 93, 96 | 480, 485 | 9,111 |
| Three, with compressed log packets | 91, 94 | 469, 475 | 3,321 |
| Six, compressed, and **each entry crosses once** | 93, 95 | 481, 486 | 3,501 |
| A machine is down: three | 417, 747 | 544, 707 | |
| Six, as first tried | 420, 591 | 715, 951 | |
| Six, with **routes through the third region** and a leader from its own | 132, 173 | 662, 756 | |
| The same without running ahead: three | 833, 882 | 547, 715 | |
| And six | 836, 879 | 599, 719 | |

**A miss.** With a machine down, a chain between regions is still slower with six than with three. A dead machine is on the route of about four times as many hops, and no fourth copy is nearer than the third region.
Running ahead seems to spread that delay, since a batch is final only once its neighbours' are. That lasts until its replicas are rebuilt. The first trial also had two slow runs in four on three shared cores, which were never explained.

## The map

Every restarted kernel waits for the map, so the map has six replicas wherever `KeeperCount` finds places, whatever the kernels have. It is founded with three, because a cluster's id covers its first keepers, and grows at version 6.

| Option | Verdict |
|---|---|
| Six in two regions | Rejected where kernels have three. As 3+3 the map would stop with either region. Where kernels have six, it is 4+2. |
| Add whichever nodes are up | Rejected. Four or five stop with a region that three outlive, so the map grows in one step. |
| Refuse a drain that leaves too few places | Rejected, as ordinary use. The map goes back to three. |
| Run ahead while one of six keepers is down | Tried, and undone. The loss of a region would then stop the map, and the kernels that had run ahead with it. |

The price is that a region and one more machine stop the map if that is one of four machines, where with three keepers it is one of two.

Simulated clusters widen their map as real ones do, unless their plan says `mapOfThree()`. Random runs widen it in `vatline sim`, unless they abandon kernels. The seeds that tests name keep a map of three, so that each still plays the history that it was chosen for.

## How it was checked

`SixReplicasStormTest` runs the log's three storms on six, and `SixStorm`. That one cuts the leader off with two or three others, just after a change of members, and then has one of them forget and change sides.
It also elects twins, parts a region's followers, grows and shrinks the group, and leaves two machines dead among power cuts. Without the third or the fourth rule it loses commits. Without the first or the second, `Members` refuses the change.
`SixReplicasTest` has the twelve faults on whole clusters, and `vatline sim --replicas 6` runs random programs under the oracle.

| Check | Result |
|---|---|
| Fresh storms: about 79,000 of `SixStorm`, and about 1,100 of the other three | None of 81,764 in all lost a commit or stalled. The [second reading](#second-reading) took that past 100,000. |
| `SixStorm` without the first rule, or the second, and without that refusal | 99 of 632 runs, and 45 of 622, lost a commit or had two leaders in a term. |
| Whole clusters under the oracle: 210 with six replicas, and 58 of nine nodes with a map of six | All passed. |
| Whole clusters that abandon a region beside a map of six | 20 of 21 passed. In seed 400, the checker's last survey met a change of leader and gave up. The [second reading](#second-reading) says why. |
| The twelve faults on real processes under load: on six nodes, and on seven that had grown from three replicas | An outside checker passed all 47,000 requests, and no override was needed. On crowded cores, kernels served again within 2 to 14 s, the processes' start included. |
| Six real nodes from 0.5.0, one at a time, then the raise, `vatline replicas 6`, and a full stop that left two dead | All 5,396 requests passed. |

### Before the release

| Check | Result |
|---|---|
| `SixReplicasStormTest`, seeds 691,000,000 to 691,100,000 | None lost a commit. Twenty of the first 60,000 stalled by a fault of the storm, and pass now that it is [mended](#changed-tests). |
| `JointStepStormTest`, seeds 690,000,000 to 690,015,000 | All passed, which makes 100,600 for the joint step. |
| The twelve faults on six real nodes, with an outside checker. Every stop was a power cut, in which a preloaded library took back the unsynced writes. | All 61,476 requests and 106,114 deliveries passed, with no override. On crowded cores, every kernel served within 6 to 17 s, the processes' start included. |
| `vatline audit 1 six`, which plays the same twelve under forty trials, on six cores that other tests were using | No answer was wrong, among 75,031 saved sends, and no override was needed. **The run failed one of 72 checks of service.** |

That check gives a kernel 20 s to answer after the processes listen. After the power cut that kills one machine, kernel 0 had a leader in 10 s, and had not answered 10 s later. All had answered by 27 s.
Connections took up to three seconds to open then, and the map lost its lead twice with five of its six nodes up, so starved processors are the likely cause.
To test that, the same seed and build ran once more with little else on those cores. It passed every check, with 72,444 saved sends, and that fault took 15 s. This fits the guess, but does not prove it.

The times of [each fault](../measurements/faults-when-safe.md) are measured elsewhere. Three replicas stay the default until six have been timed under the dense load.

## Changed tests

| Test | Change, and why it is as strict |
|---|---|
| `ConfigFileTest`, `BenchIT` | The refusal of two replicas now names 1, 3 and 6. |
| `Storm`, `GateStorm`, `Keepers` | They can also run six. Their seeds for other counts draw the same numbers. |
| `GateStorm` | It began to cut links at a group's first joint step, even while it was healing. After an override a group of six grows back just then, so 20 of 7,500 runs with operators demanded health with 3 to 77 links cut. The 17 that were examined became whole once those were mended. It now aims nothing while it heals, and demands what it did. |
| `SixStorm.partNeighbours` | It first demanded that nobody lagged at one instant, and 3 of 1,430 runs met the half second in which a leader finds such a cut. It now allows no lag of over a second, at any step. |

## Second reading

This is an independent reading, by a model. At first the simulator's map widened only on request, so the directed tests did not test what users get. They were run with it on, and each failure was read.
None was a bug of the product.

| Tests that failed | Why | Now |
|---|---|---|
| `RunAheadTest`, `LostPreviewTest` | Kernel 4's three nodes hold half of a map of six, so `abandon` found no leader. | They say `mapOfThree()`. `LossOfKeepersTest` overrides such a map and then abandons. |
| `LostMapVersionsTest` | Four old disks of six need no override. In one test the extra load moved a replica to a node that the test then stops. | The old cases say three. Five new ones have six, and undo no revocation. |
| `AuditEntriesOfTheMapTest` | It listed the keepers before the map grew. | It runs on three and on six. |
| `RevocationTest` | A request that is sent only once met a new version of the map, and was told to try again. | It waits for six keepers, and has a fourth node in each region, so that two keep no map. |
| `MapDifferencesTest`, `FailoverTest` | They expected the first version of the map. | They wait for six keepers, and demand that version. |
| `AbandonTest`, `MoreReplicasTest` | They expected one keeper in each region. | They expect two. |
| `MembershipTest`, `OldFoldersTest` | They need a map that two nodes stop, or one that shares no node with a kernel. | They say `mapOfThree()`. |
| `DiversionsTest` | In a staggered restart of 90 nodes, each dials 35 times with six keepers, and the limit is 30. | It says `mapOfThree()`. The same test with six is expected to fail. |
| `SpreadTest` | Going around a cut took 3,260 ms, and the limit is 3,000. With either map it takes 1,460 or 3,260 ms, depending on when the cut comes. | That case, now in `CutFollowerTest`, says `mapOfThree()` and passes only for its moment. One with six, at eight moments, is expected to fail. |

**Growth had a weak moment.** A group grew one vote at a time, and with four votes one of three regions has two. Losing that region in those 0.3 s stops the map, and the override cannot rule out a loss.
Every order of single changes passes through four, and so does any that shares votes. So two learners now get their votes in one entry, under which a majority is three of the five and also two of the first three.
The next entry only lifts that mark. A group that has just one learner ready stays at three. `SixStorm` loses commits without the old majority, and `LossOfKeepersTest` now allows no override at any moment of growth.

Seed 5037597 of those storms found an older gap. A group that had grown was called healthy up to a tick before its votes were fixed, and two losses and a power cut just then stopped it. Its followers now count as behind until the mark has committed.
That was the only failure in about 70,000 fresh storms, and 68,000 more after its fix had none.

An independent reading of the joint step, by a model, found no fault. The gate and an override count the first three as former voters until the entry is known to have committed. No follower releases packets while the mark stands, and only a cluster at version 6 wants six.
No storm had crossed the step with overrides, so `JointStepStormTest` begins its faults at that entry: aimed cuts, power cuts, an old or empty disk, or operators on both sides of a cut. It passed 17,641 fresh seeds, and loses commits without the old majority.
`LossOfKeepersTest` is stricter than it was.

**A wrong answer, [since ended](doubted-lists.md).** It is no case for the failure model, since it is silent and a neighbour could refuse to guess. If the map loses commits while a kernel that ran ahead is destroyed, nobody is left who knows which batches it took back, and a neighbour keeps one.
That is so with three keepers too. The neighbour's disk and the map look just as they would if the batch had committed, when it must be kept.

**Seed 400** had nothing to do with six, since its map was back at three. Its turns stall for up to 8 s even after the faults end, and its nodes count as dead after 1 s.
So the checker's own calls kept the planner moving leaders, and a survey rightly refuses when a leader changes.

**Seed 73200047** of `vatline sim --spread` never became healthy. Two new folders held up a drain, as the manual says they do. The simulated operator took the map's six for the size of a kernel, and so accepted neither. It now counts the smaller group.

The gate's skip after a snapshot drops no acknowledged entry that could commit, because `Generations.install` refuses a snapshot whose end the log holds. The three changed tests above are as strict as before.

Fresh seeds added 23,652 storms, of which about 320 were of the three older kinds, for 105,416 in all. They also added 36 whole clusters that abandon a region beside a map that may widen, and 97 spread ones. None failed.
