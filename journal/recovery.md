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

## On real machines

| Machines, at the whole peak unless it says otherwise | The median chain was usual again after | The last slow chain started after |
|---|---|---|
| 30, at five times their share (9e104265) | 5 s | 10 s |
| 516 (6cce87ab) | 16 s | 36 s |
| 516, with the hot account's first machine destroyed at the heal | 11 s | Over 26 s, when the run ended |

Times count from the order to heal, which took about four seconds to reach 516 machines, and are read from five-second periods. Every answer was right, and nothing collapsed. Elections were not
counted, since placement by load also changes terms. The slow chains came only from the two regions whose chains cross the one that was cut off. They were a minority, and their cause was not found.
The simulator has no such tail. It hands over a stalled connection's packets at the heal, where TCP waits for its next retry, so that is the first thing to look at.

**What still fails** is a cluster that is far busier. Three nodes with one replica at twenty times the peak needed 111 s after a cut, and chains timed out meanwhile. At 55% of
measured capacity they did not recover at all. [Backlogs and bystanders](backlogs-and-bystanders.md) has the likely cause.

## A link that sent one frame for ever

A test that makes a node send before it commits began to spin. With history lost, a receiver refused a bundle whose numbers it partly had, reported the lack at once, and got the bundle again. Sending again "only on
evidence" had removed the timer that used to bound this. A frame now goes again at most once in 100 ms.
