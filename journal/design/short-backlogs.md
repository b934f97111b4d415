# Spreading a short backlog over all vats

**This was built and [not kept](#why-it-was-not-kept).** It is the commit "Try spreading a short backlog over all of a kernel's vats", with its test.

**The problem.** Several times a minute, some dense kernel is behind for up to 1.3 s. It then runs about 7% fewer turns than usual, so in the order of their arrival the last calls would wait for about 90 ms.
But [timelines](../measurements/a-chains-waits.md) showed waits of 380 to 720 ms for one turn, and those were the whole tail of `near`.

[Equal shares](fair-queueing.md) explain that. Among a thousand vats, only the most popular need more than an equal share. So they get next to nothing until the backlog has ended, and chains start at popular vats.
In a model of the queue alone, with the main job's rates, the longest wait was half of the spell or more, and the typical one 1 ms.

## The rule

A light flow that has had work for 10 ms, plus twice the usual wait, is **overdue**. It goes out of turn until it has no work left, and is charged as usual. Times are of work done, so the simulator stays deterministic. Nothing is stored.

| Bound | What it keeps |
|---|---|
| It must have waited twice as long as is usual. | A crowd in which nobody is passed over is served as before. |
| Overdue flows get at most half of the work, and not the first piece after any flow has woken. | A small piece still goes first. Without the second part, a test of `FairQueueTest` failed. |
| It must also have woken in the 1.5 s before. | The task that rings a crowd of timers gains nothing. Without this, two of `CrowdsTest` failed. |
| It ends 250 ms after the flow woke. | A vat that gets a flood is soon back to its share. |
| It ends once the kernel has had work for 1.5 s without a break. | An overload that lasts is shared equally. |

Links' queues have no such rule.

| Option | Verdict |
|---|---|
| A larger let-off for popular vats | Not built. The backlog would only move to the next most popular. |
| The order of arrival while the backlog is short | Not built. A bystander would wait behind every crowd. |
| Shares in proportion to each vat's usual rate | Not built. It needs a rate for each flow, and a hog that once kept up would keep its share. |
| Overdue at one or three times the usual wait | The same within about 20% in the model. |
| **Overdue at twice** | Built |

## Measured

In that commit's test, a kernel falls a twentieth short for a second. The popular vat's longest wait fell from 373 to 382 ms to 75 to 82. **The others pay for it:** theirs rose from 2 ms to 103 to 111.

These are six dense runs of 1,000 chains, in turn. The new build also had [more spare segments](../measurements/a-chains-waits.md#slow-syncs), which change no wait for a turn. The host slowed the last three runs, in which a node took 0.86 to 0.90 cores.

| Run | Rule | The longest spell behind, ms | A chain's longest wait for a turn or for its answer | p50, p99 |
|---|---|---|---|---|
| `far` | No | 145 | 73 | 707, 866 |
| `far` | Yes | 443 | 46 | 695, 754 |
| `near` | No | 325 | 169 | 269, 361 |
| `near` | Yes | 1,276 | 202 | 345, 832 |
| `far` | No | 696 | 251 | 774, 958 |
| `far` | Yes | 585 | 72 | 761, 886 |

So the longest wait was a third to a half of the longest spell, and a sixth or less with the rule. Earlier spells of 1,085 and 1,271 ms had made waits of 716 and 556.
**No gain in `near`'s p99 is shown.** Its run with the rule had 66 spells where the other had 9, and when many kernels are behind at once, a chain then waits a little at each. Processor time was not compared on a quiet host.

These ran in turn on five cores of a busy machine, as `bench overload hog KIND --seconds 5`. In the pairs with a †, the build without the rule also had a few later changes.

| Bystanders' p99, ms | Without | With |
|---|---|---|
| `timers` | 145, 177, 134, 148, 220 | 146, 135, 117, 139, 135 |
| Its neighbour's worst timer | 202, 209, 183, 205, 302 | 252, 331, 256, 200, 246 |
| `hot` | 158, 164, 122†, 120† | 147, 166, 128†, 126† |
| `rows` | 149, 131† | 150, 152† |
| `ring`† | 139, 155 | 184, 122 |
| `compute`, `burst`, `bulk`† | 129, 141, 120 | 125, 140, 119 |
| `directory`, `promises`, `crowd`† | 137, 542, 396 | 151, 224, 288 |
| The neighbour of `crowd account` | 401 | 311 |

Bystanders are level within the noise. The worst timer may be 40 ms later. In two † pairs it took 919 and 1,032 ms against 200, which did not recur between like builds. The other eight hogs were not run.

## Why it was not kept

With it, `BusyClusterTest.theBacklogOfACutIsWorkedOffInRegionsOfTwoNodes` fails: 18 s after a cut, one kernel still had 127 steps waiting, where the limit is 100. Why was not traced.
So it may slow the recovery from a long backlog, and it has shown no gain in a chain's p99 by itself. Another attempt should explain that failure first, and time `near` on a quiet host.

## Why a kernel falls behind

That is still not known. In such a spell, every part of the loop costs about twice as much for each turn: reading packets, turns and seals. It has no pause, hardly any compiling, and the same profile as at other times.

**A wrong guess** was that the heap reached pages which the host had yet to supply. Those cost 2.5 ms for each MiB, which at a node's rate of allocation is just the missing time. So a trial timed a loop of arithmetic, a new array and a walk through memory at the seals.
On a quiet host, the medians of all three were within a fifth of the usual during a spell. On a slowed one, memory was up to twice as slow. A core that shares its caches for code with another guest would fit, and was not tested.
