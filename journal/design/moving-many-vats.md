# Moving many vats

**Problem.** `retire` moved 74 vats a second, so a kernel of 333,000 took 75 minutes. The balancer moved 1,692 of 20,000 in a minute. Eight moves, or 32, were
under way at once. Raising that to 256 gave only 150 a second, since all moves shared one page every 2 ms, however empty. One large vat copied at 12 MiB/s for the same reason.

## Options

| Option | Why not, or why |
|---|---|
| One offer, one cut and one directory update for a batch | Fewest frames and turns. But a batch's vats differ in shard, birth kernel and readiness to stop, so it must split at each step. Every rule for [a move that meets a loss](moving-vats.md#when-a-kernel-is-abandoned) would need a second form, and would wait for cluster version 6. |
| Split a kernel by ranges of names | Rows are not keyed by vat, and a name says its maker. It is a new protocol. |
| **Keep each vat's move as it is, and let a thousand share commits** | Chosen. No row or frame changes, so it works at version 5 and beside 0.5.0. |

Only the last was built.

## What had to change

| Part | Before | Now |
|---|---|---|
| Moves under way | 8 every 100 ms, or 32 every second | `MoveWindow`: 1,024 small vats. A vat counts once more for each 16 KiB, and at most 128 times, so eight large ones fill it. |
| Pages | One in 2 ms | `PageBudget`: 256 KiB or 2 ms in a seal, counted by what each page held. Each move gets one page at most. |
| Finding a copied vat's changes | Each move looked through all of the batch's changes | `ChangedRows` sorts them by vat once |
| Scans | One for each space | One for each of the three spaces through which the others are found |
| Stopping | All that were ready | Until a seal's budget is spent. The others go on running. |
| Hints | To every peer for every vat, which is three million frames a second among 600 kernels | None while moves times peers is over 8,192. A holder then takes one detour. |

## Figures

These are three alternate runs of 0.5.0 and f793b6f9. Three nodes had about eleven cores, and shared their disk with two other benchmarks. `bench sizes --only retire` has the first load, with traffic.

| | 0.5.0 | f793b6f9 | Aim |
|---|---|---|---|
| A kernel of 80,000 idle vats is retired: vats a second, over the first 14 s | 69, 66, 65 | 1,724, 1,504, 2,086 | 5,000 |
| A neighbour's p99 meanwhile, ms | 26, 36, 38 | 40, 53, 54 | |
| `bench move --size 192 --moves 1`: MiB a second | 10.7, 11.4, 10.7 | 14.5, 14.2, 16.8 | 100 |
| Its pause, ms | 138, 124, 126 | **189, 167, 278** | 100 |
| Its median call before the move, ms | 34, 37, 46 | **61, 54, 47** | |

**Small vats** go 26 times as fast, and miss the aim. The source's loop is the limit. In a profile of an earlier build on a busy machine, the moves' own work at each seal was 43% of it, of which a quarter was
scans of the store, and the host's turns were 33%. A move still takes about eight of those turns, and most names' shard is the source. So the next step is a batch in the directory alone, which needs
no change to the kernel's frames.

**A large vat** gained little, and its pause got longer. The same disk took new rows at only 35 to 41 MiB a second, and a move logs each byte at both ends on three replicas. So that setting cannot show the aim.
The benchmark's calls were also slow before the move began, and more so than in 0.5.0. The second reading below looks into both.

## Checks

`RandomRunsTest` has runs in which all vats move at once, under all weathers. `ManyMovesTest` retires 2,500 vats under calls and crashes. The first
version asked for a second page of a move that its first page had just ended, and the usual runs with moves found that.

## Second reading

This was an independent reading, by a model. `ChangedRows` picks the rows that each move's own search picked, and a walk's parents are removed only after their last use. Keys that do not lead to their vat are
still tried for each move, but retiring 2,500 simulated vats took only 9,544 such tries. New tests take a backup, and abandon a region, while over a hundred vats move. None has 1,024 under way, or an archive or an upgrade.
No existing test had been changed.

`bench move --size 128 --moves 1` was run alone, three times alternately.

| | 0.5.0 | Eight pages in a seal |
|---|---|---|
| The move, s | 9.4, 9.6, 9.2 | 4.1, 5.2, 4.1 |
| The median call before it, ms | 2.9, 4.0, 2.5 | 2.4, 4.5, 2.3 |
| Its pause, ms | 52, 51, 60 | 103, 166, 102 |
| Other vats' p99 meanwhile, ms | 29, 30, 29 | 72, 141, 75 |

So the slow calls before the move came from the other benchmarks. The longer pause was real, and the neighbours had it too, so it is not the vat's stop. The copy ran at 25 to 31 MiB a second, on a disk that takes about 40.
A move therefore gets one page in a seal again, and gives that speed back. [Later figures](../measurements/ten-million-vats.md#the-seven-aims) have the pause as in 0.5.0 again, and small vats at twice the rate above. Eight large vats that move at once still get a page each.
