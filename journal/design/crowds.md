# Crowds of light vats

**The problem.** The unit of fairness was the sending vat. A crowd of vats that are each light was never seen as heavy, and filled a queue that is first-in first-out.
These are single runs of 0.5.0, with three nodes and three replicas on seven busy cores. A neighbour is an unrelated vat that gets 200 calls a second.

| Load | The neighbour's p99 | Cause |
|---|---|---|
| 100 payers offer twice their capacity for 20 s, or 60 s | 24 s, and 71 s with a goodput of 73% | The *called* kernel held 5.6 million answers. The payers' due timers filled their kernel's budget for grants, so it made calls and took in few answers. |
| One timer in each of a million vats | 15 and 33 s. Another timer was 16 and 42 s late. | Each step rang 64 alarms whatever waited, from one queue, and each woken vat had a full share. |
| 10,000 payers call one account | 700 ms | Each payer is lighter than the neighbour, so all shared one queue on each link. |

**The design.** Sort a crowd by what it has in common, which is a time or a target, and let work under way go before new work. No vat has a new wait, and no packet changed.

## Timers

A vat's timers must keep their order. So a later timer can pass a burst only if its vat is known to have none in it.

| Option | Verdict |
|---|---|
| Skip the burst when it rings, and search each passing timer's vat | A vat can have millions of steps, and the search would add work just when the kernel is behind. |
| Read the burst ahead into a set of its vats | The memory and the delay grow with the burst. |
| Note each vat's next deadline in its row | Every plain timer would write one more row. |
| **Count alarms as they are set, and put the excess in the vats' lines, whose alarms ring from a second table** | Chosen. A line already keeps its vat's order. A plain timer pays for two counters. |

The counters are two fixed arrays with no keys. A cache of recent instants was rejected, since timers for midnight are set slowly, among many others that would evict their count.
The second table is rung by one task of one flow. A first idea was to ring it while few tasks wait, but busy neighbours would then starve it.

An outage makes a burst of timers that were not crowded. Those wake their vats at half the rate at which tasks run, once 256 wait, so calls go on. After a long outage they [join the crowd](../bugs/new-timers-waited-for-overdue-ones.md).

## A hot object

An object is hot on a link if light flows' calls to it are over a quarter of what is added. Those calls then share a queue, as one flow. A queue for every busy target was not built: under Zipf's law there are dozens,
and each interleaving is a gap at the receiver. A frame whose fence names one in that queue joins it. Without that rule, pipelined calls overtook theirs, and filled the shared queue and the gate.

Many light payers of many accounts have nothing in common. The neighbour is then the heaviest flow on its link, and waits with them. That is a known issue too.

## Overload

| Option | Verdict |
|---|---|
| Count a call against its window until its answer is read | A credit already travels behind its answer. But each object keeps the slowest pace, 500 calls a second, so 100 payers still send 50,000, and 10,000 are never slowed. Not built. |
| Pause the vats that feed a full link | [It once left three kernels idle](backlogs-and-bystanders.md#three-idle-kernels-at-200-turns-a-second). |
| Grant room for an answer with each call | The peer could use that room for calls, so two overloaded kernels would flood each other. Not built. |
| **An answer of up to 4 KiB uses no grant, at most two for each call that the kernel has lately sent** | Chosen. |

Answers then enter a payer's inbox ahead of its next timer, and an inbox is first-in first-out. That closes the loop for any number of vats. It only adds grants, so it cannot deadlock.
A link's window keeps its upper bound, so the bound on a receiver's heap is unchanged, and a sender of 0.5.0 sees only a window.

## Measured

Single runs on eight cores that also ran builds and tests, so only the counts and the large ratios can be trusted.

| Load | Before | After |
|---|---|---|
| Twice the capacity for 20 s: frames at the called kernel | 1,073,078 | 3,039 |
| The neighbour's p99; goodput | 21 s; 85% | 563 ms; 98% |
| A million timers: the neighbour's p99; another timer's lateness; all fired | See above | 353 ms; 6 ms; 11 s |
| A hot account: the neighbour's p99, and the account's own light caller's p50 | 700 ms for both | 212 and 1,112 ms |

`vatline bench overload crowd` has these three loads.

## What is left

The aims for the neighbour are 250 ms, 250 ms and 100 ms, and no run above met them. Two causes are known from a run on a starved machine, in which each kernel printed its counts twice a second.

| Seen | Cause | Untried |
|---|---|---|
| In 5 of 55 samples some answers used a grant, and the window fell from 1 MiB to as little as 294 KiB. | At most about 11,000 answers are free, and more calls than that were under way. | A higher bound. It would also let more into a starved kernel after a cut. |
| With 58,000 frames unacknowledged, the neighbour's p99 was 2 s. | Probably the called kernel was the limit, so the backlog was calls. A flow that adds 16 KiB while its link stands still counts as heavy, and past 512 runs it joins the heavy flows' one queue. `SendQueueTest` shows that rule. | None: it was so, and [is mended](light-among-many.md). |

## Tests

`CrowdsTest` has each load, and each test fails without its rule. `CrowdStormTest` runs crowds of timers and vats that flood each other, with crashes, frozen links and moves, and checks each vat's order and that all calls are answered.
All twelve of its seeds fail if a timer may pass its vat's line. The bare kernels' random runs with small parts also make crowds, since the thresholds follow the size of a part.

## Changed tests

`BystandersTest.herTimerDoesNotWaitForThoseOfSeveralVats*` now passes. `SendQueueTest` passes envelopes where it passed flows.

## Second reading

This was an independent reading, by a model.

| Looked at | Result |
|---|---|
| A vat's order of timers across both tables | Nothing found. `CrowdStormTest` now also raises its kernels one by one while timers are set and vats move. 60 such runs passed. |
| Free answers | A packet's cost was shared out among the frames that it completed. So one small answer also freed the 128 KiB of an unfinished large call behind it. Each chunk now counts by itself. That had to wait for the end of [drips of grants](drips-of-grants.md). |
| A hot object's queue | Nothing found, by reading. Each queue keeps its positions in order, and the gate decides the rest. |
| [Old skips](skipping-lost-numbers.md) | Nothing found, by reading. `Leftovers` now allows any number of them, which the design needs, and `SkipsTest` counts them exactly. |
| `LeakAndLoopTest.case20*`, which cuts the power after each turn | Its rows grew from 268 to 588. All 320 were old skips: 40 cuts, four links, two ends. That is the design's cost, so the test now allows eight such rows for each cut, and still no other row. [A second reader](../bugs/changed-tests.md#five-loosened-tests-read-against-their-old-forms) found it looser by just those rows. |
| The other changed tests | They are as strict. |
| An own queue for a flow that has added under 64 KiB, in place of the merged one | Not built. Each such frame splits the merged queue's run, so thousands of modest payers could use up the 16,384 stored runs, after which all flows share. It was [built later](light-among-many.md#on-a-link), with a bound on that. |
