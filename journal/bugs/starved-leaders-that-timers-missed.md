# A starved machine kept its lead, however far behind it was

Found by: a test of the limits on 30 machines, and then by trying the first fix on real processes.

**How it showed.** In 0.6.0, a machine that lost 52% of its time kept a kernel's lead for three minutes, and chains through it took 40 to 110 s. [A handover to another region](../design/starved-leaders.md) was built for that, and had run only in the simulator.

It was then tried on three real nodes, 80 ms apart. One kernel had 1,000 calls a second, which took 65 to 69% of its loop, and its node had two cores. The fault lasted for 10 s. Each cell is one run on a shared machine.

| Fault | The first version | Now |
|---|---|---|
| Stopped by signals for 4 ms in every 10 | The lead moved after 2.3 s. The worst call took 1.7 s. | 3.8 s, and 2.1 s |
| Three busy loops on its cores | **The lead stayed,** and calls took 6.2 s. | It moved after 6.6 s. The worst call took 4.3 s. |
| Stopped for 2.5 ms in every 5 | Not run | 3.3 s, and 2.6 s |

The successor shared two cores with another node and the client, so it worked off the backlog slowly. The second row's wait fits a process that was still compiling its code.

On 30 machines whose host took up to 65% of some, **the worst tails were the handover's own.** The host took time only from busy machines, in spells of 10 to 60 s.
One kernel changed leaders six times in 75 s. One successor had been relieved of its own kernel, so it was idle and looked steady. It was cold, lost 60% once it was busy, and kept the lead for 15 s: chains took 21 s.
A warm node that already led a kernel then worked off that backlog in 5 s. Other leads left at stalls of 17 to 24%, and came back after 10 s, while one leader kept up with 40% stolen.

**Causes.**

- A machine counted as slow only if a timer on an idle thread was 4 ms late. Linux runs a thread that wakes before those that are busy, so rivals never made it late. Nor did stalls shorter than 4 ms.
- Half a second of backlog and stalls of 15% were enough to move a lead, which costs more than that.
- Any node whose timers were on time could be the successor, and it could not pass the lead on.
- A machine got its lead back after 10 s with no stalls, which an idle machine always has.
- A successor that was still working off the backlog after 15 s gave the lead back to the starved machine, at its own first stalls.
- The simulator hid the first cause. It had no rivals, and a pause took no time from the step that was under way.

**Fix.** A kernel is behind while its loop never rests. Its machine is starved if, in two such seconds, the loop's thread had a processor for at most three quarters of the time. That sees stolen time, rivals and signals alike, and costs nothing.
It does not count while the node fills its own cores, and takes four seconds more while the node compiles its code. A node offers to take over only while it leads a kernel that is neither behind nor starved.
The starved machine stays slow for five minutes, and the successor keeps the lead unless it is starved too.
Only the moment of a handover changes. The handover itself is the one that a stopping node makes.

| Other option | Why not |
|---|---|
| Finer timers | They would see short stalls, but not rivals. |
| A thread that spins for 0.6 s, and adds up the gaps in its clock | Built. It moved the lead 2.0 s after the busy loops began, and could test a machine before its lead came back. But it takes a core from a machine that has too few, and on crowded cores it found the successor starved too. |
| Behind from 90% busy | Built. But a real loop is 55 to 60% busy at the peak, and only 83% at 2.5 times that, since its batches grow. So it has slack until it never rests. |
| Linux's counts of stolen time and of waits for a core | They miss a stopped process, and a simulator has none. |
| No longer wait while the node compiles its code | With the spinning thread, three cold nodes on four cores moved leads in two runs of three, with no fault. |

**Cost.** A lead that must go goes about 1.5 s later than before, and stays away for at least five minutes. A loop that waits for its own reads of the disk looks starved too.

**A minute away was too short.** On 30 rough machines the successors were well chosen. But leads came back after their minute to machines that were still slow, and cold by then, and each return put a kernel 3 to 6 s behind. One such return was the whole tail of its run.
Leading from another region costs a hop at most 80 ms. So the time is now the five minutes for which the balancer rests a slow machine.

**Test.** `StarvedLeaderTest` has stalls of 2 ms in 5, rivals, and a successor that stalls. All three fail with the first version, and 0.6.0 has no handover at all. It also has a successor that is starved in turn, and a cluster in which every machine has rivals.
Its first test now expects the lead back after five minutes. The stalls of `StarvedRunsTest` rose from 24 to 30% to 28 to 32%, to stay over the new limit, and it no longer counts a handover that the balancer ordered. It puts faults around the handover.

**At 5aeaba948** the first test of `StarvedLeaderTest` fails with three replicas and with six: after 8 s of stalls, the starved node still leads.
That test ran unchanged. For its class to compile, other tests lost their calls of `contend` and `behindNanos`, and were not run.
