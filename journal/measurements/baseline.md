# The baseline, and the tuning that came before it

The baseline is commit `fa65619`: the first at which the demo and every test were seen to pass from a clean clone. Two
earlier commits were tried, `70733da` and `2c49016`, and each failed two tests.

Three runs on a quiet 32-core AMD EPYC virtual machine, with syncs and TLS. Calls and Pekko had the same four cores.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `far` chain p50, ms (floor 440) | 469.5 | 469.6 | 467.2 |
| `far` chain p99, ms | 492.7 | 490.0 | 485.3 |
| Later call, ms | 86.5 | 86.3 | 86.1 |
| Calls a second, one replica | 127,100 | 142,500 | 147,900 |
| Persistent Pekko, calls a second | 14,800 | 16,300 | 16,000 |

The commands were `bench chain --shape far --warm-up 6 --seconds 8` and `bench calls --warm-up 14 --seconds 5`. Commit `92b99b9`,
run alternately with it, was no different: 121,600, 147,600 and 140,800 calls a second.

## What the baseline already includes

The first working version made 76,000 to 86,000 calls a second on four cores. These are single runs on one eight-core machine,
and not alternating ones.

| Change | Calls a second | CPU µs a call |
|---|---|---|
| None | 75,600 and 85,600 | 40 and 36 |
| A cache of objects' small rows, and a table whose slots are their own keys (`dac97b4`) | 150,100 | 19.8 |
| And one kernel a core on each node, instead of half that | 223,800 | 16.4 |

The profile had shown two things. Reading a hot row of a `Table` went to RocksDB every time once it had been checkpointed, which
was 13% of all CPU. And `LinkedHashMap` cost about as much again, in cache misses on its node, its key and its neighbours. The
caller's side of a call costs about three times the callee's, so with half the cores each the callee's sat idle.

## What did not show a gain

- **The serial collector**, with a heap that starts at 16 MiB: 44,200 calls a second against 150,100.
- **Less inlining**, to shorten the compiler's work, which is still a fifth of all CPU after 20 s: 146,400 against 150,100.
- **A larger first heap, huge pages, a lower `GCTimeRatio`, Shenandoah.** Each looked up to a third better on another machine,
  until the unchanged defaults gave 93,100, 93,100 and 130,100 there. None was kept.
- **Compiling sooner**, for chains at light load: p50 471.8 ms against 470.2.

What is left is flat. With three replicas the largest single item is the hash table of changed rows, at 12%, which each replica
fills and empties with two short-lived rows for each call.

## Other systems

**Most of the other systems' figures were measured on another occasion than Vatline's**, with programs that are not in this
repository. Both times the machine was a shared virtual one with 32 cores, so only large differences mean anything. The versions
were Cap'n Proto 0.9.2, SwingSet 0.33.0, Pekko 1.7.0 and Restate 1.7.12, and newer ones may do better.
[Performance](../../docs/performance.md) has Vatline's commands and exact figures, and runs of Pekko in the same series.

| | Vatline | Others, on another occasion |
|---|---|---|
| Median time of ten dependent calls across regions, over their 440 ms floor | 1.03 to 1.12 times | Cap'n Proto 1.84 (saving nothing), Restate 2.03, SwingSet 2.55 |
| One more call on the reference that the chain returned; a round trip is 80 ms | About 85 ms | Cap'n Proto 889 ms, SwingSet 1,045 ms |
| Calls a second on four cores, one replica | 250,000 to 400,000 | Pekko 304,000 with no disk and 20,100 with persistence; Restate 1,150 to 3,710 |
| Calls a second into one object | 320,000 to 410,000 | Restate about 150 |

Restate's handlers were in TypeScript and in separate processes, so its rates include a trip that Vatline does not make. A
program on Restate or Pekko can shorten a chain by having each object pass the rest of it on.

## Against 0a0ea4b2

`bench chain --load peak --scale 4` on nine nodes, three runs each in turn, on a 32-core machine that ran nothing else.

| | Baseline | 0a0ea4b2 |
|---|---|---|
| µs a call | 680, 709, 680 | 557, 567, 566 |
| p50, ms | 484, 484, 479 | 468, 469, 471 |
| p99, ms | 624, 560, 558 | 490, 495, 547 |

## Against 32a59d91

Three runs each, in turn, with the commands side by side on 32 cores. The third run of 32a59d91 was disturbed: it lost 611 s of processor time to its host.

| | Baseline | 32a59d91 |
|---|---|---|
| `chain --load peak --scale 4`, p50/p99, ms | 486/523, 488/524, 484/531 | 477/511, 471/554, 764/950 |
| The same at `--scale 20 --nodes 3` | 526/818, 544/664, 504/621 | 507/546, 501/576, 712/930 |
| `calls` on four cores, thousands a second | 88, 87, 110 | 138, 193, 84 |
| `calls --replicas 3` | 48, 50, 65 | 87, 148, 49 |
| The whole run's CPU seconds | 1,625, 1,575, 1,492 | 1,343, 1,308, 1,125 |

## Notes on the figures of 44927156

[Performance](../../docs/performance.md) has them. Against the first release, the three runs lost 9, 11 and 2 s of processor time to the host, and the release's lost 17, 17 and 2.
The other commands together lost 20 s in 15,000. Their figures of ten or more were rounded down.

The default load of `bench recover` was about halved when its capacity began to count held promises, so its [earlier results](earlier-figures.md) are of a heavier load.
It came to scales of 19 for `cut` and 18 for `squeeze`. The usual p99 was then 1,080 and 1,375 ms, and the worst chain took 89 and 45 s.
