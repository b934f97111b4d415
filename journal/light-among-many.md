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

**Not built: a way out of the merged queue.** A flow that left would overtake its own frames, and those would wait at the gate. That is harmless for one neighbour. But a payer that is paced adds 115 KB a second, as
much as the neighbour, so no rate tells them apart, and the gate would fill. A pause of over 640 ms therefore still traps a steady sender, which is a known issue.

## On the processor

The neighbour's session waited for two to four rounds of the agenda: 100 to 210 tasks beside 50 payers, and 400 to 750 beside a hot account's.

| Found | Change |
|---|---|
| A slice costs at least 31 µs. So 400 slices a second are more than an equal share among 50 flows, let alone 500. | A flow is let off an eighth of all the work that is done, and can save up two quanta of that. |
| A flow was expected to repeat its largest slice for a second. One wait made the neighbour's slices as large as the crowd's, which made it wait again. | A light flow is expected to cost its average. A heavy one keeps the old rule. |
| After a pause it had over 16 calls, and its second slice went behind all others: 11,964 tasks, beside a crowd of timers. | A light flow is also let off between two slices. |
| That crowd had woken 11,414 vats. A vat that reads the time leaves the agenda until that is confirmed, and all come back together. | With 256 tasks waiting, the crowd has one slice for every 32 other tasks. |

| Wrong guess | What happened |
|---|---|
| The let-off can follow the clock. | A kernel that gets a tenth of its time would give most of it to one vat that spins. On a simulated slow machine the crowd's own task took every step. |
| It need not be saved up. | One slice that the operating system interrupted cost a whole quantum, and the neighbour then waited for 432 tasks. |
| A crowd may always ring one alarm. | A task that small is always next, so the agenda still grew. |

A light flow that never rests now gets 56% of the processor beside one heavy flow, where it got half.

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
