# A starved leader's lead went to a worse machine

Found by: an independent test on real processes, in three runs of three. It was never released.

**How it showed.** Three nodes had a core each. The leader's had one rival, and lost 55%. Each follower's had four. The lead went to one that lost 82%, then to the third region, and then home, all in 6 s.
The worst call went from under 0.8 s to between 6 and 9 s, and each machine on the round was slow for five minutes.

**Cause.** A follower offered to take over if its timers were on time and its own kernel lost little time. Linux runs a thread that wakes soon, and a quiet loop's waits count as idle time. So a quiet node cannot see rivals by its own work.

| Option | Verdict |
|---|---|
| A quiet second is no proof | Idle, healthy nodes would relieve nobody. |
| Late timers | With four rivals on its core, the node still called itself steady. A quiet loop waited about 1 ms for each wake, and a stall counts from 4 ms. |
| The thread's wait for a core, as Linux counts it | Measured. A quiet loop waited for about 70 to 85% of its wanted time beside four rivals. But with none it waited for 20 to 55%, behind its own node's threads. A limit between those would miss one or two rivals, which take 50 to 67%. |
| Spin for a moment to find out | Tried [before](starved-leaders-that-timers-missed.md). A follower does not know when its leader needs help, so it would always have to spin. |
| The JDK's figure for the system's load | It follows a container's limits, but not a process's own set of cores. Not tried. |
| **The idle time of the cores that the node may run on** | Chosen. Any rival that never rests leaves none on its core, however quiet the node is. |

**Fix.** Once a second, `IdleCores` reads the busy time of those cores from Linux. Under `spread`, a node whose cores had less than half a core idle calls itself usual where it would have said steady. So it relieves nobody, in its own region or another.
Programs of low priority do not count, and the time that a host steals does. No packet changes. Where Linux's figures are missing, the cores count as idle.

**Measured.** In the same case the lead now stays, and the worst call in 21 s of starvation took 2.1 s, against 7.5 s. With healthy followers it moves once, and calls take 104 ms again. Each is one run on a shared machine.

**Cost.** A machine with no idle core is not asked even if the leader's is worse. Under `spread` with six replicas, that now holds for a neighbour too, so the balancer must relieve such a leader.

**What no quiet node can see.** A host that takes time only from a busy machine, or a container's quota, leaves the cores idle until the kernel has come. Such a successor is found out after two seconds, and passes the lead on.

[Safety does not rest on this rule](../design/starved-leaders.md#why-none-of-this-affects-safety).

**Tests.** `StarvedLeaderTest.noLeadGoesToAMachineThatIsStarvedWorseButHasLittleToDo`, with three replicas and six, and `IdleCoresTest`.
