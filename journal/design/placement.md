# Placing by load

**The problem.** Leaders were spread by count. A ten-hop chain meets ten machines, so one slow machine set everyone's p99. After a drain, one node
led every kernel that had work. On 600 machines, the map's leader and a region's three hottest kernels were on the same few nodes, because
founding gives each kernel the next two nodes as followers.

[Acting on backlogs](relieving-backlogs.md) has since replaced some of the rules and thresholds below.

## What is measured

Busy time alone cannot tell a slow machine from a hot kernel, and the two need opposite answers: leave the first, and leave the second alone.

| Option | Verdict |
|---|---|
| Commit or turn times | They rise in both cases. And a node that has lost its leads no longer shows that it is slow, so it gets them back. Not built. |
| The cost of a turn, against the region's | It differs more between programs, and with batching, than between machines. Not built. |
| **A probe on the control loop** | Chosen. Ten times a second it notes whether its timer was late, and times 20 µs of arithmetic. It needs no load, and so goes on after the node is emptied. |

Both figures are needed. A throttled or shared machine is late but computes at full speed, and a slow processor is never late.

A kernel's work is its time in packets, turns and seals. That leaves out sockets and syncs: at the peak's share it is about 0.1 of a core, on a node that
uses 0.44. A follower is not measured, and counts as a third of its leader. That predicts 1.4 times the mean for a node that leads two of three kernels, and
`bench balance slow` measured 1.43.

Nodes smooth their own figures, and report about 30 bytes with the check-in that they already sent. The first plan kept the history at the map's leader. A new
leader would then have known nothing, and its first act would have been to even the counts again, back onto the slow node.

## The rule

Each loop has a load: its kernels' work, times its node's slowness, plus the share of time for which a slow node is absent. A loop that is 15% over its
region's mean gives away one lead or replica, if the loop that gains stays 10% below where the giver was. Each move lowers the sorted list of loads, so
there is no cycle, and where all are overloaded nothing qualifies. Hot kernels and the map part by the same rule, since following a hot kernel is load.

## What failed

| What was seen | Where | Rule now |
|---|---|---|
| Equal kernels measured with 30% of noise moved, and then moved back. | A model of the planner | A report has the range of its last five periods, and the gain must exceed it. No threshold has to fit the noise. |
| Evening the leads and evening the replicas undid each other every second, once load forbade the move that would have satisfied both. | Seed 3 of the model's random loads | Evening the replicas may not make the leads less even. |
| After a region's cut healed, the hot node looked half as fast as the others, and lost its lead in the middle of its backlog. Its own threads had slowed the probe. | `RegionCutTest` | A period in which the process used three quarters of its cores can only improve its speed. Nothing moves for load in the 20 s after a region returns. |
| A hot kernel was handed over twice in 20 s, and its p99 went from 110 to 630 ms. Each follower had a little less else to do. | `sim cut` with more ordinary traffic | A loop's heaviest replica stays, and the others leave. |
| When a cluster was doubled, working kernels went to nodes that had compiled nothing. The median chain took 1.7 s, on an overloaded test machine. | `bench balance grow` | The same rule. New nodes get followers, and then vats, one at first. |

A wrong measurement can still make a move that does not help. So a kernel rests for 15 s after a move, and twice as long after each further one. In the model,
a node that looks slow whenever it leads causes at most ten moves in an hour.

An idle processor may lower its clock, which would make a new node look slow and keep it idle for good. So only a node with work can become slow by
its arithmetic. That was reasoned, and not seen: the test machines do not scale their clocks.

## Vats

A report with a line for each vat would be 30,000 lines at the map's leader. So that leader says only how much work a kernel should give to which others, and the kernel
picks the vats: busier ones first, and never its busiest. Large ones go last, because copying a vat of 1 GiB raised its neighbours' p99 from 5 to 187 ms. It finds out that a vat is pinned by asking once.

| What was seen | Where | Rule now |
|---|---|---|
| Vats went to and fro for good, and even into the hot kernel. The plan had counted on room that an order would make, and that order found no vat that could leave. | Seeds 21 and 88 of the model | No order counts on another's success. |
| Doubling left one kernel with 10 vats and one with 1. The plan had evened leading and following together, while followers were moving, and with slow turns a follower costs far less than a third. | The simulator | Vats even only what loops lead. |
| Six replicas were copied to new nodes just before vats made that needless. | The same | Vats go first, and only a slow node's replicas go to a node that has not been measured. The same run now copies none. |

Vats were first evened by their kernels' whole time. `bench balance hot` then stopped at 1.44 and 1.48 times the mean in turns, and `grow` at 1.32, because the time
for packets and seals hardly falls when vats leave. Counting only the time in vats, `hot` reached 1.23 in 31 s. Even that time falls by less than the share that leaves, so an
order that helped does not lengthen the next rest.

## Machines that differ

On 516 real machines the map changed 114 times in two minutes of steady load. Those machines differ by up to twice, which the probe calls usual below 1.7, and their speeds wander with their hosts'
other tenants. The model showed the same once each node's turns were given a factor of 0.7 to 1.4 that changed each minute. The loops there were a tenth busy, so no such move could help anybody.

| Option | Result |
|---|---|
| Count a kernel as its steps at the region's usual price, within a factor of two of its time | Still in the model. In the simulator, sessions' cheap steps made old kernels look heavy, and new ones were given 8 vats where 6 was even. |
| **Keep time as the measure, and let steps only excuse it** | Chosen. Time that the usual price does not explain is no reason to move, by a factor that falls from two on an idle loop to one on a half busy one. |

The three keepers' nodes can still take and give back a follower now and then among 600, because the map's work puts them at the edge of both rules.

Vats used to leave at one, two, four and eight a second. Half of a kernel's work then reached a node that had compiled nothing within four seconds, and chains took up to 2.8 s. An order is now spread evenly over nine seconds.

## Left as it is

Doubling has not shown its target of 1.7. On one overloaded machine, the busiest node's turns fell 1.63 times by the kernels' whole time, and 1.39 times by the vats' time
in a much noisier run. A new node's code is not compiled yet, so its vats probably look busier than they are.

Sessions do not move. In the simulator, with every call from a client, doubling the nodes halved each kernel's vats and gained only 1.5 times on the busiest node.

In the simulator, a hand-over from a slow node added 37 ms to a call. Copying a replica added up to 130 ms to the kernel that the receiving node leads,
because the newcomer takes a whole window of old log on that kernel's loop. That is why a slow follower is replaced only after half a minute.

A slow disk is not measured. A commit needs any two of three, so one does not show in chains.

## A region that is evenly starved

Eighteen real nodes on four cores moved leaders and replicas seven times in two minutes. Of each node's thirty probes in a period, between 41 and 80% were late at the same moment,
and chance alone passed the factor of 1.7. The starvation also came in waves, and the first node to report one was compared with the others' older reports.

A stall now counts only if it is 25 points over the region's median, taken from the worse of each node's last two periods, while its own figure is the better.
With such waves, 90 modelled nodes made 50 versions of the map in three minutes before, and make none now. Nor did the eighteen real ones, in two runs. The price is that where over three quarters of all probes are late, no node is slow by its stalls.

## The thresholds

| What it finds | What it does | After |
|---|---|---|
| A machine runs at under 60% of its region's usual speed | Followers take over its kernels | 6 to 10 s |
| It stays slow | Its replicas are copied elsewhere. It gets work again 30 s after it recovers. | 35 s |
| A node's kernels take 15% more time than the region's mean | All but its busiest leader or replica can move away. Below 50% more, a follower goes only to a node with fewer replicas. | 15 s |
| A node's vats take 12% more time than the mean, and at least 3% of a core | Vats move to the idlest kernels over nine seconds, those over 64 MiB last. The busiest vat stays. | 15 s |

A kernel that has moved is left alone for 15 s, doubling with each move up to 16 minutes.

## Machines that are starved only while they work

On thirty shared machines at the peak, the planner made 85 moves in three minutes, and the p99 was 28 s. The log showed four faults.

1. A host takes time from a guest only while that wants it. So a starved machine that had shed its leads looked sound after 30 s, and was given another kernel. Each kernel's own rest did not help, since it was a different one each time.
2. Evening the counts copied working leaders, and took followers from loops that were not busy.
3. A slow node counted as so loaded that any other could take its kernel. The taker then stalled itself, and was the next to be called slow.
4. Up to six copies began in a second.

There is now one objective, which is the loops' loads. A group with work moves for the counts only from a loop above 105% of the mean to one that stays below, and a working leader is never copied for them.
A node that was relieved for slowness gets nothing for five minutes, which doubles. A copy may make a loop over 70% busy only if its giver has half as much again. A region has one such copy under way for each ten nodes.

The model has 30 nodes, each with one spread kernel at 0.15 of a core. One node in five loses 55% of its time: while it leads, or in random spells of 20 s. These are moves in the first three minutes and in twenty, as means of five seeds.

| | While it leads | In spells | While it leads, and machines differ by twice |
|---|---|---|---|
| Before | 53, 152 | 35, 190 | 72, 189 |
| Only the nodes' rest, of two minutes | 35, 86 | 20, 102 | 28, 81 |
| Only the counts' rule for loads | 49, 117 | 34, 181 | 52, 146 |
| Only leaving lately slow nodes out of the mean: dropped | 57, 140 | 33, 215 | 73, 182 |
| Only copying a slow leader after 30 s: dropped | 56, 150 | 19, 152 | 59, 226 |
| The rest, and no count moves a working group: dropped | 26, 64 | 19, 90 | 19, 46 |
| **All four rules** | 13, 52 | 17, 69 | 9, 42 |

The busiest loop was as busy in each. Forbidding every count's move of a working group left a doubled cluster's old nodes with too many followers, and gained 1.67 times where 1.7 is asked.

On 495 machines those rules still made 250 moves in three minutes. Many took a follower from a loop at 28% against a mean of 23%, and 65 were for the counts. At that size noise always has outliers.
So while any node rests, a follower leaves for under 1.5 times the mean only if its loop is half full, and no working group is copied for the counts. That was not run on real machines.
Applied at all times, the first rule left a doubled cluster of 1,200 nodes uneven.

The map's leader keeps the rests in memory, so a new one tries each starved machine once more. Reading stolen time from the system would not help, since an idle guest has little stolen.

### Second reading

An independent reading, by a model, sorted the logged moves of two runs on 495 machines by the rule that would now stop them. It takes the logged figures as they were, so it does not show what would have moved instead.

| Moves | First run | Second |
|---|---|---|
| All | 312 | 140 |
| For the counts: stopped while a node rests, if the group has work | 80 | 7 |
| Followers, from a loop under half full and under 1.5 times the mean: stopped | 31 | 36 |
| Followers, from a loop under half full and over that | 56 | 25 |
| Followers, from a fuller loop | 25 | 30 |
| Leaders, for load | 10 | 3 |
| Off slow machines | 110 | 39 |

The fourth row had reasons such as 26% against a mean of 9%. Calls hardly wait in such a loop, so now a follower stays there too while any node rests. The model showed the same moves, and `PlacementByLoadTest` has them.

Nearly half of the moves remain, most of them off slow machines. In the first run, 20 of those left a machine that had just been given a lead. In a large cluster some node nearly always rests, so a new node there gets working groups only through the rules for load.
