# Whole naps, and a thread for a leader's sockets

**Problem.** At the peak on 30 four-core machines, a leader's thread is about 60% busy while half of its machine is idle. The aim was a thread that only takes input, runs turns and seals,
at 35% or less, for no more processor time in all. **That is missed.** One change takes 5% off that thread. The larger one, a thread for its sockets, was built and reverted.

## What the thread does

These are percent of the leader's samples, from async-profiler with native frames. The load is `bench chain --load peak --spread --keyed`.

| | Three of the 30 machines, at the whole peak | Six nodes on six cores of one machine, at `--scale 12`, running ahead |
|---|---|---|
| The kernel: turns, seals and taking packets | 71, 72, 71 | About 64 |
| The store's reads and writes | 9, 11, 10 | About 7 |
| Writing sockets, with TLS | 3.8, 4.1, 5.4 | 9.5 |
| Reading them | 2.5, 1.9, 2.1 | About 4 |
| Polling, and waking other threads | 5.0, 2.7, 1.8 | About 5 |
| Compressing the log | 2.2, 2.1, 2.0 | 1.6 |
| Raft, routes, clocks and the rest | 7, 6, 7 | About 9 |

Syncs, checkpoints and followers are on other threads already. So with nothing but the kernel left, a thread that is 60% busy would still be 43% busy.
One machine also overstates the sockets: a write on loopback does the receiver's half of TCP too, and the injected delay has a timer for each packet.

## Whole naps

A busy leader [naps](stretched-batches.md) for 1.5 ms between its steps, so that packets share a waking and their turns run together. With [loops for followers](loops-for-followers.md), that had stopped working.
Two thirds of its packets come from other regions. A follower's loop reads those and handed each over as a task, and every task ends a nap.

`Loop.hand` now leaves a link's packet until the nap ends, as if it lay in the leader's own socket. Any other message still wakes the loop at once. What was handed over is taken before the timers run,
so a packet catches the same seal as before. No rule of safety depends on this, since any packet may be late. The simulator has no naps, and runs such a task as any other.

## The courier

Each loop had a second thread. While a loop that ran a kernel was over 35% busy, its connections to other nodes moved there, with their TLS. The courier handed packets over as above, and was woken once at the end of a round to write.
A connection with 256 KiB handed over was not read. Two-core nodes had no courier.

**On one machine it looked right.** Each figure is one run, and the builds took turns. The second build has both changes.

| | The leader's thread, ms a second | Cores a node | `far` p50, ms | p99 |
|---|---|---|---|---|
| 15 nodes of four processors at `--scale 20`, on 32 idle cores | 571, 573, 563 | 1.00, 0.98, 0.98 | 629, 629, 615 | 903, 1,063, 693 |
| With a courier | 508, 478, 495 | 1.04, 1.03, 1.05 | 619, 614, 633 | 706, 678, 779 |
| Six nodes at `--scale 12`, on six cores | 507, 513 | 0.78, 0.76 | 691, 695 | 751, 751 |
| With a courier | 412, 431 | 0.77, 0.80 | 682, 696 | 737, 815 |

**On separate machines it was worse than none.** Three settings took turns every six seconds within one run of 72 s, on 30 four-core machines at the whole peak. The host took a tenth of their time on average, alike under all three,
and over half from some. Times are milliseconds a second, and are means over the 24 machines that led under every setting.

| | The leader's thread | It waits for a core | Loops, couriers and syncing threads | The whole machine | Ten hops over their delays: each spell's median, ms |
|---|---|---|---|---|---|
| As it was | 607 | 83 | 1,008 | 1,666 | 335, 228, 293, 276 |
| **Whole naps** | **577** | **73** | **974** | **1,642** | 248, 230, 389 |
| Whole naps and a courier | 584 | 92 | 1,039 | 1,769 | 338, 319, 308, 366 |

So whole naps take 5% off the leader's thread and 3% off a node's working threads. No change in a chain's time is shown. On nine nodes that crowded six cores they changed nothing (293 and 294), probably because such loops are seldom idle.
Kernels of one node also hand each other packets. In three alternate runs of `bench calls --kernels 3` on a busy machine, a call took 26.6, 22.1 and 18.8 µs of processor time before, and 23.3, 21.5 and 18.9 after.

The courier added 8% to a machine and took nothing more off the leader. Batches [stretch only until the loop has slack](stretched-batches.md), so a loop that is relieved probably seals more often. Commits were not counted by setting.
Every packet also needs one more thread to be on a core, which a starved machine does not give. The trial moved all connections twice in 18 s, and that may have cost the third row something.

This is the third time that a thread for sockets has failed, after [two cores](relieving-the-loop.md#why-a-thread-for-sockets-failed) and [one dense machine](loops-for-followers.md#what-was-tried).
A courier that napped too had the same times as one that did not (251 and 246 for the leader, 542 and 539 in all, on the crowded cores). With connections changing hands five times a second,
one run of `vatline chaos --spread` had 56,397 calls, 8 faults and no violation. The code and its tests are in `d480d34a4`.

## Not built

| Idea | At most, of the leader's thread | Why not |
|---|---|---|
| Compressing on another thread | 2% | It needs the courier, or a waking on the way to every commit. |
| Writing the store on another thread | 7% | A batch's entry is made from the rows that it replaces, and the next turn reads them. So the seal would wait as long as it now works. |
| Followers sync on their own loops | None; about 2% of a node | Those loops also read the leader's packets from other regions, which would then wait for a disk. |
| Long naps early in a batch, and short ones near its seal | Perhaps 4%, as [naps of 3 ms](relieving-the-loop.md#on-one-quiet-machine) gave | Questions about the time and clients' packets would wait for them too. Only separate machines can judge it. |

## Tests

`DozeTest` has three new cases. One fails if a link's packet ends a nap, one if a loop that does not doze is not woken, and one if a timer runs before what was handed over.
