# One light flow among very many

**The problem.** With the [crowds](crowds.md) sorted, a neighbour still missed its aims. Each kernel printed, once a second, how long the neighbour's frames waited on a link and in which queue,
and how many other tasks ran between its mail and its turn. That count does not depend on the machine's other work.

Three runs on a 32-core machine, which had three more benchmarks on its other cores, showed where to look:

| `bench overload crowd` | The neighbour's p99, ms | Its longest wait on the link | For its turn |
|---|---|---|---|
| `overload --seconds 10` | 860, 808, 522 | 880, 815, 558 | 67, 66, 111 |
| `account --seconds 15` | 304, 238, 402 | 22, 92, 86 | 15, 50, 86 |

The last two columns of `account` leave out its start.

## On a link

A neighbour with 200 calls a second adds 100 KB a second, and a payer's share was under three times that.

| Found | Change |
|---|---|
| A link with a backlog stands still between grants, for 160 ms at times. The neighbour had then added 16 KiB, and counted as heavy. | Beside a long backlog a flow is light up to an eighth of the average backlog, and 64 KiB at most. |
| A heavy flow then joined the one merged queue. It could leave only when it had no frame there, which a steady sender never does. So one pause cost it half a second for the rest of the overload. | A flow keeps its own queue up to 64 KiB or 128 runs, while at least half of the stored runs are free. |
| With that alone, the flows that were not yet merged would take nearly all of the link. | The merged queue has a share for each of its flows. |

The rule for stored runs answers the earlier worry that thousands of modest payers would use them up.

Real runs on busy cores still showed waits, and were too noisy to say why. So bare kernels ran that load in simulated time: the called kernel did 30 or 60 steps in a millisecond, and stood still for 200 or 100 ms in every 1.5 s.
That pause is the least possible p99. The model found two more causes.

| Found | Change |
|---|---|
| Bytes that light flows borrowed counted toward everyone's share. So payers stayed light until the link was overdrawn, and it then stood still for all. | Only what leaves in turn counts. |
| A flow with under 16 KiB left in its own queue was light again, and overtook that. Its new frames waited at the gate, and so did all behind them. That slowed the called kernel, which lengthened the backlog. | A flow is light only when its own queue is empty. |

| In 4.5 s: the neighbour's p99 in ms; thousands of calls done; of frames parked | Before this page | All but the last change | All |
|---|---|---|---|
| 50 payers, 30 steps, pauses of 200 ms | 1,504; 102; 0 | 196; 103; 0 | 196; 103; 0 |
| 50 payers, 60 steps, pauses of 200 ms | 2,661; 86; 21 | 193; 158; 11 | 193; 172; 0 |
| 100 payers, 60 steps, pauses of 100 ms | Nine in ten of its calls had not come; 60; 19 | 1,905; 59; 19 | 93; 250; 0 |
| 200 payers, 60 steps, pauses of 100 ms | 3,473; 141; 13 | 1,059; 50; 19 | 330; 250; 0 |

The p99 is of the calls that had come by the end, which flatters the first two columns. The model charges a frame that leaves the gate as 16 steps, far more than its real cost, so it overstates the gain in calls.
In longer runs of the first two loads, the first three changes took the p99 from 1,502 and 2,769 ms to 536 and 710, and the rule for borrowed bytes to 192.

With 200 payers the backlog on the link still grows, since each keeps the slowest pace.

**Not built: a way out of the merged queue.** A flow that left would overtake its own frames, and those would wait at the gate. That is harmless for one neighbour. But a payer that is paced adds 115 KB a second, as
much as the neighbour, so no rate tells them apart, and the gate would fill. A pause of over 640 ms therefore still traps a steady sender, which is a known issue.

## On the processor

The neighbour's session waited for two to four rounds of the agenda: 100 to 210 tasks beside 50 payers, and 400 to 750 beside a hot account's.

| Found | Change |
|---|---|
| A slice costs at least 31 µs. So 400 slices a second are more than an equal share among 50 flows, let alone 500. | A flow that wakes is let off an eighth of all the work that was done since it last did, and can save up two quanta of that. |
| A flow was expected to repeat its largest slice for a second. One wait made the neighbour's slices as large as the crowd's, which made it wait again. | A light flow is expected to cost its average. A heavy one keeps the old rule. |
| After a pause it had over 16 calls, and its second slice went behind all others: 11,964 tasks, beside a crowd of timers. | A light flow can also spend its savings between two slices. |

That crowd had woken 11,414 vats. Probably that is because a vat that reads the time leaves the agenda until that is confirmed, and all come back together.

| Wrong guess | What happened |
|---|---|
| The let-off can follow the clock. | A kernel that gets a tenth of its time would give most of it to one vat that spins. On a simulated slow machine the crowd's own task took every step. |
| It need not be saved up. | One slice that the operating system interrupted cost a whole quantum, and the neighbour then waited for 432 tasks. |
| A flow with a backlog can earn too. | Over eight such flows then owe nothing, and a new vat waits for several rounds of them, where it used to go first. |
| A crowd needs a bound on the agenda's length. | It was built, and no test needed it. Woken vats already go first, and those that wait for the time are not on the agenda. |

The session then waited for no task at all in most seconds of `overload`, and never for more than 252. **The price:** beside dozens of vats that keep waking each other for tiny turns, a new vat waits for up to about 30 rounds of those, by arithmetic, where it used to go first.
Raising the level by what is let off cut that to 14 rounds, but the neighbour then waited behind a crowd again.

## What is still missed

The aims were [timed on a quiet machine later](../measurements/crowds-and-hogs.md). Before that, a million timers ran once, on cores that had five times their load: all fired once, and none early, in 87 s, with a neighbour's p99 of 1.9 s.
That load had not been able to run at its default size, since one session cannot hold a million references.

Single runs of 10 s on busy cores had a neighbour's p99 of 182 ms for `overload`, at a goodput of 83%, and 554 ms for `account`. Another `overload`, beside a soak and tests, had 5.6 s.
Its capacity was only 16,700 calls a second, so a payer's share was below the neighbour's own 200, and the slowest pace was three times that share. Under `spread`, before the last two changes to links, it had 955 ms.

| In the way | The measurement |
|---|---|
| The start of `account`, in which 10,000 payers wake at once | The neighbour's longest waits, of 230 to 560 ms on busy cores, came in the first two seconds. |
| Three commits on a call's path | Each took up to 25 to 40 ms in every second of `account` on the 32-core machine, against an aim of 100 for all. |
| A woken vat that reads the time takes two tasks and a held turn | `timers` ran two steps for each timer, and fetched about three rows. |
| Answers that wait in inboxes become rows | Goodput was 83 to 86% on that machine, before the changes to links. |

## Two hogs that had looked worse

Earlier runs on busy cores had `hog timers` and `hog crowd` three times as slow as in 0.5.0. These pairs ran at the same time on the same busy cores, before the last two changes to links and the last to the let-off.

| Pair, ms | 0.5.0 | This |
|---|---|---|
| `crowd`: bystanders' p99, twice | 372, 574 | 313, 905 |
| `timers`: how far their p99 rose | 25 | 92 |
| `timers`: the neighbour's worst timer | 2,160 | 245 |

Three runs of 0.5.0 on a quiet machine had 565, 204 and 253 for `crowd`. So its spread is as large as any difference, and the factor of three was noise. A smaller loss is not ruled out.
The worst timer had been 0.9 to 1.1 s in five runs shortly before, and 0.6 to 0.8 s in 0.5.0. It fell with the let-off between slices, or with other work of that day, and the cause was not isolated.

The finer guess also showed that a task's counted effort could depend on the cache. An evicted hint made the gate scan its rows, and a row that had been scanned was not counted when it came back. It now always is.

## The main job, overloaded

`bench chain --load peak --spread --run-ahead --keyed --nodes 3 --vats-per-node 1000 --scale 60` ran on crowded cores, far past its capacity. The question was whether a kernel that is behind pays more for each call, and so cannot catch up.

| Share of the loops that a backlog adds | % |
|---|---|
| Ringing overdue timers from their lines | 5.9 |
| Reading rows that had left the cache | 3.3 |
| The agenda, with up to 2,400 vats | 1.6 |
| The gate | 1.6 |
| Send queues and grants | 0.8 |

So a backlog costs about an eighth at most, and nothing feeds on itself. A node that stays behind has too little capacity: one that is over about 87% busy at the usual load may never work a backlog off.
The cure is slack, which means fewer leaders on a loop, or cheaper calls. Flow control cannot give that, since the load's vats start work by their own timers.

In that run a link's shared queue held up to 6 MiB from a thousand light vats. Nothing tells a neighbour from those.

## Second reading

This was an independent reading, by a model.

**The let-off also costs a vat with a backlog.** Each waking flow earns an eighth of all work, so eight of them owe nothing. The level then rises only at its slowest, which is a quarter of each flow's share.
This is what a backlog got of an equal share, in the queue alone, beside flows that had more work as soon as they ran out:

| Waking flows | 4 | 8 | 50 | 1,000 |
|---|---|---|---|---|
| Without the let-off | 1.00 | 1.00 | 1.00 | 0.98 to 1.00 |
| With it | 0.50 | 0.25 | 0.25 | 0.21 to 0.25 |

It takes a kernel that those flows keep busy, and nothing starves. But the hottest vats are the ones with backlogs, so this may lengthen the main job's tail when a kernel is behind. That was not timed, and [one budget](#one-budget-for-all-let-offs) has since ended it.

**Seed 90, which depended on the cache, is harmless.** A row that has been read back mentions its blob in a form that is four bytes longer. That changed a vat's saved size, so the notes of sizes stayed for one more seal.
That empty seal drew from the rig's dice, and so moved all that followed.

The changes to grants and send queues were read, and nothing was found. They choose only when a frame leaves, and order comes from fences.

## One budget for all let-offs

A let-off for each flow has no bound in total, so it cannot keep the others' shares. The queue now has one budget, an eighth of all work, and no flow has savings of its own.

| Option | Verdict |
|---|---|
| Take the let-off out | A neighbour waits for two to four rounds again. |
| Earn only while idle | The test would pass, since its flows never rest. Flows that rest for eight pieces would still owe nothing. Not built. |
| Let a backlog off what the others were | A flow with larger pieces that also runs out of work would still get a quarter. Not built. |
| One budget, first come first served | A waking crowd uses it up. Not built. |
| **One budget, of which a flow must leave 32 of its own pieces** | Chosen. The crowd draws it down to its own mark, and what lies below that is for smaller pieces. |

The budget starts full. Starting empty, with a mark of eight pieces, a light flow could not finish its burst ahead of a crowd that woke at once.
`FairQueueTest` now asks for 0.8 of an equal share beside 4 to 1,000 waking flows, for pieces of up to 30 times theirs, with a backlog or without. It replaces a test that asked for 0.2, and the expected failure.
A new vat also goes first again, where it had waited for up to 30 rounds.

**The price:** a neighbour whose pieces are no smaller than the crowd's is not let off. It has an equal share, as in 0.5.0.
