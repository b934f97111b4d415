# Where an unbatched hop's time goes

**Problem.** A far chain at light load must have a p99 within 22 ms of its floor. It has twelve commits, and on a slow virtual machine it
was 25 ms over at the median and 35 to 42 at the p99. Figures are from 32-core virtual machines on shared hosts. One build's median moved from 468
to 454 ms within half an hour, so small choices were compared inside one run, with a temporary switch that changed every 1.5 s.

## The profile

Temporary timestamps in every process gave these medians, in µs, for a hop at 35 commits a second a node.

| Step | µs |
|---|---|
| The injected delay's timer is late | 120 |
| Decoding the packet, the turn, and sealing | 450 |
| Proposing, waking the disk's thread, and writing to the follower | 180 |
| The follower's append, two wake-ups and its answer | 320 |
| Its write and sync | 430 |
| Waking and decrypting at both ends, and a second write where there is one (the remainder) | 330 |
| Releasing the packet | 100 |

Batched, two turns take 3 µs. Here the code is not optimized yet, and probably out of the processor's caches too, though the machine has no
counters to show that. Of the samples, 28% were in Linux, 19% in native code and 32% in the first compiler's code. No package had more than 6%.

## The median

| Tried | Result | Kept |
|---|---|---|
| The injected timer set 80 µs early. Nothing is released before it is due. | 0.4 to 1.6 ms a chain | At 50 µs, Linux's slack |
| Writing to the leading follower first, and syncing before applying | Not measurable | Yes: only an order changed |
| Starting the leader's sync after its packets have left | None | No |
| Polling, not sleeping, while a commit is under way | 0.1 to 0.4 ms | No |
| Every replica syncs on its idle loop | 0.6 to 1.1 ms less at light load, but 4 to 7 ms **more** at peak | No |
| Only a kernel with one replica does | A single call's p50 from 0.89-0.97 ms to 0.68-0.86, and its CPU from 760-800 µs to 500-670 | Yes |
| `O_DIRECT`, or `O_DSYNC` | Within 12% of a write and `fdatasync` | No |
| Huge pages | Each step about 10% shorter, and 15 MiB more when idle | No |
| Only the first compiler | Steps about the same | No |
| Optimizing after a twentieth of the usual calls | Socket writes a third shorter, for five times the CPU | No |

With 32 calls in flight, syncing on the loop saved a fifth of the CPU. But p99 went from 6.7 and 7.0 ms to 8.6 and 8.3, on a busy disk.

## The tail

A heap that starts at 16 MiB settled at 24. It was collected every 5 s and marked every 16, with pauses of 2 to 12 ms. And a pause in the
one follower that got each entry held the commit until the leader looked, up to 10 ms later. So the heap starts at 48 MiB, and below 100
commits a second both followers get every entry. An idle node grows to 141 MiB at most in four minutes, against 123 before.

| Three runs each, in turn | p50 | p99 | Worst | Paused, ms a second | Syncs a call |
|---|---|---|---|---|---|
| Before | 466, 460, 466 | 482, 475, 480 | 493 | 0.7 to 1.0 | 3.5 |
| After | 463, 463, 463 | 470, 471, 471 | 474 | 0.2 | 4.3 |
| And with the compiler's options below | 462, 463, 462 | 472, 474, 474 | 480 | 0.2 | 4.3 |

**The aim of 462 is missed on that machine**, where the median alone is 463. Only taking commits off the path would change that, and
that needs logs which can take back committed entries.

## The ahead-of-time cache held the compiler back

For a method that it saw in the rehearsal, the JVM waits 100 to 250 times as long as usual before it starts to profile. That is 50,000 calls, or
two minutes at the peak load. Nodes now set those factors to 1 and 10. Nine nodes at peak, from 20 to 32 s after the load began:

| | Cores a node | p50 | p99 |
|---|---|---|---|
| The JVM's factors | 0.69, 0.73, 0.70 | 464, 467, 465 | 488, 495, 530 |
| 1 and 10 | 0.53, 0.55, 0.54 | 458, 460, 460 | 473, 477, 484 |

This moves the compiling earlier, so the gain should fade in a node that has run for long. It costs light chains 2 ms at the p99 while they warm.
Ignoring the rehearsal's profiles altogether gave `bench calls` 12 to 32% more on a slow machine, in six pairs of six. But it made each
step of a light hop about 40% longer, so it was not taken. A rehearsal thirty times as long changed nothing.
