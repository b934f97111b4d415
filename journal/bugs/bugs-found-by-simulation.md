# Bugs found by simulation

A seed reproduces a run only on the build that it was found on, so each of these is now also covered by the seeds in the
tests or by a test of its own.

## By random programs

| | Symptom | Cause | Fix |
|---|---|---|---|
| Kernel spins | One step never returned. Seed 761 on bare kernels | A promise was resolved to data that led back to it, so its place watched itself. That watch waited for a later step, while newer watches were answered at once, and each answer started another | New watches queue behind those that are waiting |
| Cycles leak | A place was left at rest, in 189 of 3,000 seeds | A place that is resolved to a promise sends a probe to find a cycle, unless it has a watch to send on. That watch could be cancelled before it left | Cancelling a resolved place's last watch sends the probe |
| A client's calls swap | A call on a settled result was overtaken by the next call on its value. Seed 134 on whole clusters | To pass a result that has retired, the client makes a new promise and resolves it in one request. The client took promise and value for one reference at once, and the kernel only when its inbox got that far | The kernel settles such a promise within the request |
| Late resolution | A client got a call through a promise before it heard of the promise, in 8 of 4,000 seeds. It was caught before it was committed | The fix above queued the news behind mail that was already in the inbox | That news goes first |
| A promise never breaks | A vat waited for ever, in 9 of 20,000 seeds | A call to an object of a dead client was refused by its successor, which kept the call's references until a garbage collection. One was a resolver | The successor releases them at once |
| A third copy overtakes | A call was overtaken, in seeds 210812 and 223603. Seeds 200,001 to 300,800 found it, after the first 100,000 had passed | A settled entry that had been given two live copies remembered only its later close. Within one kernel that frame was checked alone, not against the mark below which all have passed. So the entry retired while its earlier call and close were parked, and a third copy overtook that call | An entry lingers until all its earlier frames have passed, also within one kernel. Lingering until the splice has passed now covers this too, and `SpliceTest` has that |
| A needless slow splice | A direct call came as late as by the old path, in 78 of 300 timed seeds once the time check could tell | A copy said that it followed calls, but not whose. So a promise that came back after the holder's own calls counted as following someone else's | A copy names the last call that it follows ([splices](../design/splices.md)) |

Writing the model of a client takeover also showed that the successor answered such calls with "did not run", though its
predecessor may have run them. It now says that the outcome is unknown.

## By scenarios, fault storms and floods

| | Symptom | Cause | Fix |
|---|---|---|---|
| Directory | Every create and lookup threw | A promise of a promise was cast to the wrong type | A plain reference is its own promise |
| No leader | Kernels stayed without one after healing, in 10 of 39 runs | A node adopted a connection that had already closed | It no longer does |
| Driver spins | No simulated time passed | With a full batch, the driver asked for more work while it waited to gather | It no longer does |
| Client hangs | A live connection heard nothing more | A delayed attach from an abandoned connection silently displaced it | A displaced connection is told |
| Bystander delayed | A 62 MiB flood took another vat's call from 80 to 630 ms | A link is one queue, and the flood was under the soft limit | Large senders wait at their source while a link is crowded ([overload](../design/overload.md)) |
| Unbounded flood | 31 MB of rows under a link cap of 1 MiB | Calls that went through the directory were never slowed or cut | They now are |
| Leader throws | In 1 of 2,794 long storms | MicroRaft, restored just before one of its own snapshots, moved the head of its log back over empty slots | It keeps a single entry ([raft](../design/raft.md)) |

## By an operator among the faults

| | Symptom | Cause | Fix |
|---|---|---|---|
| Requests never end | After a drain, the operator's requests all failed, in 3 of 300 runs with operations | Each failed attempt moved one shared index on to the next address. Four requests at once over two addresses brought it back to the dead one every time | Each request moves on from its own address |

## By faults aimed at elections, and a node left dead

These were in the first 50,000 seeds after the Raft core was replaced. Each has a test that failed first.

| | Symptom | Cause | Fix |
|---|---|---|---|
| Commits lost | A leader began without three entries | A learner counted toward a commit before it had its promotion | [It commits only with that entry](../design/raft.md#rafts-own-rule-was-not-enough) |
| A client never starts | Ten minutes with no session, beside one dead node | It chose its kernel again every five seconds, and a search past the dead node took longer | The wait starts at the choice, and doubles |
| Time stands still | A kernel was five seconds behind | With one replica, a node started by the earlier of two clocks | [It waits](../design/clocks.md) |

A fourth was the test's fault: it demanded a restart beside a dead node although a second had stalled for most of the time since.

## By writing tests for mutants

| | Symptom | Cause | Fix |
|---|---|---|---|
| A link that can never send | A message that mentioned 7,000 broken promises became a packet of 84 MB, over the limit of 64 MiB | A failure's size was counted in characters, and its text was Chinese | It is counted in bytes |

## A kernel founded twice

Seed 40085395, one in 100,000, had one replica for each kernel, a drain and a rebuild, and no harm to any disk. Kernel 2 moved from its founder to
a new node, the founder deleted its copy, and then the planner moved it back. The founder found an empty folder and a group of which it was
the only first member, so it asked nobody and started afresh. Had it reported the move done, the real copy would have been deleted. A peer's
frame showed it the lost history first. The gate now also waits for the members that are leaving, whenever nobody that it has heard has any history.
`ReturnToFounderTest` has the case.

## A limit that it showed

Damage to a checkpoint is noticed only when that block is read, by a kernel or by the slow scrub that follows each start. In 1 of 20,000 seeds a node came back with such damage
and looked sound, a second node lost its disk, and only then did the first find out. With two of three disks gone the
kernel rightly stopped and asked for an operator. The fault schedule promises to harm one disk at a time, so it now counts
hidden damage as harm.

## Two that the simulator missed

The [audit](../../docs/internals/audit.md) found it on real nodes, in one trial of 2,086. A client's result `q` resolved through a promise `p`
to an object of a vat that also held `p`. The client gave `q` back to its kernel as soon as it settled, and sent later calls on
the plain object. They carried no `via`, and arrived before that vat had been told of `p`. The kernel now says whether a result
came through other promises, and the client keeps those. `OrderTest` has the case. One test had counted such a kept result,
from its own set-up, against the result that it was about; it now subtracts what was there before.

The audit also saw a node exit, in two runs of seven, on a null inside a `LinkedHashSet`. Any loop can hear who leads the map, and
the second loop then made the first one's check-in itself: a data race. All loops share one thread in the simulator, so it could
not see that. Routes and connections now call `Loop.requireOwner`, which a simulated loop checks. With the race put back, the
failover, membership and fault tests all fail.

## 100,000 seeds at 0a0ea4b2

Five failed, from 31065000 on.

| Seeds | Symptom | Finding |
|---|---|---|
| 31092068 | A call never reached a client's object | The run was judged while that client was between connections. It now waits for them. |
| 31118768 | A call overtook one that was lost with an abandoned kernel | The oracle was wrong. The reference had been renewed and then passed inside a settled promise, which [carries its giver's references](../design/oracle.md#what-lost-kernels-excuse). |
| 31070215, 31078346, 31078497 | A kernel waits at the rejoin gate for a member that is gone, and asks for an override | A leader that was waiting for the clocks [ended a move too soon](../design/rejoin-gate.md#a-member-that-had-deleted-its-copy). |

## 40,000 more at cedfcb98, and later batches

| Seeds | Symptom | Finding |
|---|---|---|
| 41011828 | A kernel waits at the rejoin gate | The same symptom as the three above. It was not traced separately. |
| 46636 | A call overtook one that was lost with an abandoned kernel | A bug: [a promise with two outcomes](../design/abandoning.md#what-was-nearly-wrong). `AbandonTest` has it. |
| 41002174 | A client got a call through a promise before it was told | The call came first, and the outcome that held the promise passed it on the way to the client's thread, as it must if a method may wait. The check now allows that for a promise first found in that instant. |
| 41003032 | A region's kernels could not be abandoned | The run waits for sound replicas before it loses a region, but asked only the replicas. One of the map's had been cut off as it lost its vote. Leaders are now asked too. |
| 52421, 71024 | A wait never ended | One simulated client found the same dropped resolver in every round, so the next client never got to drop its own. |
| 42008327 | A survey with nothing lost asked for another | A call went round a cycle of promises, which was broken before its close came. The survey took the close for lost. |
| 132293 and nine more | A promise broke that the loss could not reach | The oracle did not yet follow resolvers, and a promise breaks if a lost kernel had a copy of its resolver. |
| 110908, with `--spread` | Too few sessions were left after `close()` | They were counted while a named client was still ending its first, short session. |

**A test that ran for nine minutes.** It removes the wait for a commit, and tries seeds until one shows a call lost or doubled. Only about one in 75 does. Many more stop a kernel for good, and
a large cluster with an operator then simulates ten minutes of heartbeats, which took up to a minute or more. It now tries only small clusters with no operator.

After these fixes, c31c135b passed 24,000 fresh seeds from 45000000 on, and 2,500 more that lose regions. With `--spread`, d5053d4a passed 6,000.

## 100,000 seeds at c1e22a05

| Seeds | Symptom | Finding |
|---|---|---|
| 60006924 | A new kernel asks for an override | One founder joined while the other two could not hear each other, and then its log was damaged. They forgot that it had told them [it had no history](../design/rejoin-gate.md#the-founding). `GateTest` has it. |
| 10001815, with `--moves` | A call overtook one that was lost with an abandoned kernel | The oracle was wrong. A vat renewed a reference, and was then given a second copy that followed the same lost call. The kernel saw that the vat was behind all of that already. The oracle kept only one missing call for each reference, so it could not tell that call from a new one. It now keeps them all. |
| 60055031 | A kernel never served again, since a peer had frames that it did not remember | A bug: a follower [released the packets of an undone batch](../design/running-ahead.md#taking-a-stored-batch-back) when the kernel that it needed was retired. `FollowerFinalityTest` has it. |
| 60062731 | A kernel "recovered rows that no leader had" | The check read only a million rows of a space, and now says so. The kernel had 4.3 million rows after [a storm of frames](frame-storm-during-a-merge.md). |
| 70040974, 70065386 | A new kernel asks for an override | All three members of a kernel that was added with a new node count as empty or damaged, after a corrupt log. They were not traced, but [that state now opens the gate](damage-beside-an-empty-disk.md). They were the only failures in 100,000 seeds at 30875130. |
| 63001523, with `--gathered` | A kernel served, but its replicas never finished moving | A bug. Its leader shared a vote with its replacement when the plan changed, so that no voter was wanted. It waited for a wanted successor, and none can be promoted until it has left. It now hands over to any voter. `AbsentMemberTest` has it. |
| 7028234, with `--moves` | A seam was left at rest | It was found on an earlier build. There, the [fix for 10028699](../design/moving-vats.md#when-a-kernel-is-abandoned) ends it: lost weight was taken off ahead of a splice. |

## A step that wakes a millisecond late

Among longer runs than the suite has, seeds 45 and 46 of `RandomRunsTest.tablesFollowWhatIsLiveAndNotWhatHasHappened` break `PUNCTUALITY` by 1 ms. In each, a long pile of held calls is released at once.
Their frames count as a heavy flow, and the link's `Pacer` spreads them over the next millisecond, as it is meant to. With the pacer always ready, both pass. The oracle's time check knows nothing of
pacing, so this is a limit of the check. Neither it nor the kernel was changed.
