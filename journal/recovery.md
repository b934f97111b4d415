# Coming back after a region is cut off

**The problem.** On 600 machines at the peak, the hot account's region was cut off for 30 s. Its kernel went through 49 terms, and had no
leader 165 s after the heal. Reading the code suggested six causes, and a run on 600 machines is too dear to test them one by one.

## Reproducing it

The simulator had missed it because packets, handshakes and turns cost nothing there. Its machines now have a finite processor, with costs from
profiles: 50 µs in the network stack and 15 µs on the loop for a write, 3 ms for a handshake, 35 µs for a turn. `vatline sim cut` runs 600 of them with the
hot account's share of the peak, in about five minutes. `--slowness` multiplies the costs, since real machines differed by half.

| Slowness | The first release's logic |
|---|---|
| 1 | Usual times after 33 s, with 11 elections |
| 1.25 | 52 s, 42 elections |
| 1.5 | Never, 233 elections |

Each suspected cause was then taken out alone, at slowness 1.

| Without | Recovery |
|---|---|
| The cost of handshakes | 17 s |
| Closing slow connections | 22 s |
| Second copies | 22 s |
| Sending again on a timer | 27 s |
| Polling for leaders | No gain |

Polling had been the first suspect, and was innocent. Handshakes, which had looked like a detail, were half of it.

## What was changed

| Step | Slowness 1 | 1.25 | Elections |
|---|---|---|---|
| A control path that excuses a busy leader; handshakes on their own thread; slow connections kept | 30 s | 54 s | 0 |
| [Grants, and no timers for sending again](flow-control.md) | | 41.5 s | 0 |
| Only heavy flows rest, links' packets are always taken, and a simulated handshake no longer waits after its work (not timed apart) | 13.1 s | 21.0 s | 0 |

The control path ended the elections and did not shorten the recovery, which was a surprise: the elections were a symptom.

What is left is arithmetic. 400 senders hold 144,000 calls for one vat, which is 5 s of turns at slowness 1, and 7,200 more arrive each
second. The kernel does 20,600 turns a second while it is behind. The first two seconds go to 800 handshakes and to storing the backlog.

## A slow machine sealed after every step

With 120 nodes the hot machines are five times as slow, and at slowness 1.25 the kernel had not caught up after a minute. It sealed 690 batches a second, of
under three turns each. A batch counted as busy from 16 turns, which such a machine never reached in one step, so the slower a machine was, the less it batched.

A fixed 5 ms for a kernel that is behind cured it (27.7 s), but delayed credits enough to let a surge past its bound. A kernel that is behind now gathers until four fifths of the
batch's time have gone to its work, by the time measured between its steps. That also replaced an estimate of what a packet costs.

## The command

`./vatline sim cut` runs 600 two-core machines on which packets, handshakes and turns take time. They send the peak's 7,200 calls a second
to the hottest account, and a few to each other. That account's region is cut off for 30 s (`--seconds`). The command prints a line for each
simulated second, and ends with JSON: the quiet p99s, `recovery_s` from the heal to usual times, `elections` and `wrong` answers. It takes
about five minutes, and 6 GiB of heap.

`--slowness 1.5` makes the machines slower, `--destroy` destroys the hot one at the heal, and `--nodes` gives a smaller cluster whose hot
machines are slower. The rest of the peak is not run: it only takes 0.4 of a core from each machine.
