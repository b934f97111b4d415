# Where a batched call's time goes

**Problem.** With 4,096 calls in flight a call still cost 15 to 29 µs of CPU, and allocated about 18 kB. The aim was to pass Pekko with
no disk.

All figures are from `vatline bench calls` on four cores of a shared virtual machine. Its speed changed by a factor of two within
minutes, so single runs could not show a gain of 10%. Small choices were compared **inside one run**: a temporary switch changed the
variant every 400 ms, and turns were counted for each. The others rest on their share of a profile, before and after.

## What the profile showed

The hottest lines made no sense: 3% in a method that pushes a number onto a queue. The profiler was naming the wrong inlined method.
Sampled addresses, disassembled, were all loads. A cache miss costs about 250 ns on that machine, and a call had about ten, one
after another. The state of the calls in flight is a few megabytes, and garbage pushes it out of the cache between a send and its answer.

| Change | Before | After |
|---|---|---|
| Small writes cancel out in a packed **tail** before they reach the overlay's hash table | 11% of the CPU | 3% |
| [CBOR of our own](../design/values.md), and names that stay encoded | 997 ns for an increment's turn | 383 ns |
| A large array is copied once by each encoder, not twice | 2.6 kB of garbage a call for the log and packets | 1.7 kB, with the shorter keys |
| Keys in a batch share their prefix with the one before | 410 bytes of log a call | about 330 |
| A handle keeps its own last position in a field, not in a new array | 2% in one load | none |
| A flush touches all its slots in one short loop first | 12.7% in the flush | 10.6% |

With the next two sections, that took a call from 26 and 29 µs to 14 in alternating runs, and its allocation to about 9 kB.

The first tail could grow past 512 KiB. G1 calls such an array humongous, and began to mark the heap several times a second.

## Writing segments over old ones

A write and its `fdatasync`, alone on one core, on ext4:

| 64 KiB a sync | µs | CPU µs |
|---|---|---|
| Appending | 371 to 425 | 93 to 103 |
| With zeros written ahead | 238 to 291 | 65 to 72 |
| **Over an old file** | 159 to 179 | 30 to 31 |
| The same with `O_DIRECT` | 163 to 172 | 35 to 38 |

Stale frames fail their checksums, because each segment has a new salt. But recovery searches everything after the last frame for an
intact header, to tell damage from a torn write. Sixteen megabytes of old frames offer millions of candidates, and a 32-bit checksum
would have reported damage in perhaps one restart of a thousand. So a header now starts with 32 bits of the salt too. With a constant
salt, three of the simulator's tests of the log fail, so they do reach this code.

Three spare segments broke the test that bounds a replica's disk. Two are kept, and none once the log is idle.

## When a busy kernel seals

Sixteen cores gave hardly more than eight. Each kernel sealed at every step, and sent each of sixteen peers a packet of one or two
calls. Throughput of each rule for the next seal, as a multiple of the old rule's in the same run:

| After a batch, wait for | 4 cores | 16 cores | 32 in flight | `--objects 1` |
|---|---|---|---|---|
| Its commit | 1.20 | 1.03 | 1.31 | 1.05 |
| Twice its commit's time | 1.23 | 1.14 | 1.16 | 1.04 |
| Three times that | 1.11 | 1.30 | 0.98 | 0.90 |
| Its commit, and 100 µs for each of its packets | 1.19 | 1.12 | 1.30 | 1.07 |
| Its commit, and 200 µs for each | 1.15 | 1.26 | 1.46 | 0.98 |
| Its commit, and 2 ms | 1.25 | 1.29 | 0.84 | 1.05 |

One other run on four cores had the first four rules at 0.89 to 1.00, and the last at 1.11. Not running turns during the wait gave 0.62 to 0.90.

A flat 2 ms is best under heavy load and worst under light. So the wait is 100 µs a packet and 5 µs a turn, up to 2 ms. It applies only
after a batch of 16 turns. That gives up the gain at 32 in flight, but a hop of a chain never waits for another's commit.

## Looking ahead

Java has no prefetch instruction, but the processor overlaps independent loads in a short loop. Before a vat's slice, `Lookahead` follows
one pointer at a time for all of the next mail. The first two runs gave -2% and +5%, and it was dropped. With the machine's memory busier,
five more gave +5 to +10%, and it came back. It was [deleted](what-rows-still-cost.md#what-failed) when runs side by side showed no gain.

## What did not help

| Tried | Result |
|---|---|
| Slices of 64 steps, not 16 | -12% and +2% |
| The parallel collector, with a first heap of 1 GiB | +4% and -10%, with a longer tail |
| Huge pages, side by side with the default | +8% and -3% |
| `FreqInlineSize=100`, or `InlineSmallCode=1000` | The compiler's 6.6 s fell to 3.7 and 4.6 s, and the rate did not rise |
| Sorting a checkpoint's cells as a list, since the merge sort was compiled eleven times | No clear change in its recompilations |

On one core the rate was 11,000 calls a second. The JVM had chosen the serial collector, and its young generation stayed at 4 MB.

## What is left

In three alternating rounds one replica made 253,000 to 303,000 calls a second, against 143,000 to 203,000 before, and Pekko with no disk
259,000 to 293,000. So it is level with that, and has not passed it. Sixteen cores give 2.6 times what four do. Four separate
benchmarks of four cores each gave 2.5 and 3.2 times, so most of that limit is the machine's.

Six later rounds on two machines gave 1.09, 1.12, 1.27, 1.26, 1.33 and 0.96 times Pekko with no disk. The code gained only 1 to 3%, so that
mostly shows how the ratio varies. Switched within one run, halving or doubling the wait between batches, dropping either part of it, steps of 2,048 turns
and syncing on the loop all stayed within 10%, in both directions. Steps of 192 turns lost up to 12%.

Three replicas vary with the machine: one build made 114,000 to 150,000 calls a second on one, and 164,000 to 211,000 on another. The slow
runs kept all four cores busy, at 25 to 34 µs a call against 18 to 20, and Pekko's calls cost more there too. Warming for 45 s adds 7 to 10%, and syncs
of 5 ms take away a quarter.

The profile is flat. The runtime's two turns are a fifth of a call, and the kernel's handling of them another fifth. Sealing is a sixth,
the log's thread a tenth, and the compiler 5 to 15% until about 30 s have passed. Two ideas were not built: keeping a continuation in
its promise's row, which saves two of a call's six writes but changes every tool that reads those rows, and keeping objects in memory
between turns, which could save at most a tenth.
