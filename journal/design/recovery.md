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

## Connections across a cut

The first suspect for that tail was TCP's wait for its next retry. So 36 nodes ran in three network namespaces, with a router that dropped one region's packets for 30 s. TCP was innocent:
the node caps its retries at a second, and chains were usual within five. But no connection had been left to retry. Each was closed after five silent seconds and then dialled from both ends, which made
394 handshakes for 288 pairs. Among 516 machines that would be about 500 for each node of the region, just as its backlog arrives.

| Option | Against it |
|---|---|
| Keep every silent connection for a minute | Before Linux 6.15, TCP may wait half a minute after the heal. A peer with a new address is not found. |
| Dial beside the old connection, and take whichever answers first | Both retry each second, so half of the handshakes would still be made. |
| **While a whole region is silent, replace one connection in five seconds. Once it answers, replace those that do not resume.** | Chosen, and the only one built. |

That spares about 160 of 172 connections to a region. It spares few of eight, so a second run in namespaces, with 24 nodes, showed only that the heal is no slower. From reading, two copies of a packet that a cut had held
apart also looked like a loss, which doubles a node's packets for 30 s. They no longer count. The hot kernel's [backlog](working-off-a-backlog.md) is the other likely cause of the tail.

Keeping connections at first made recovery slower. Links went on writing a packet for each call, up to their allowance, and the hot kernel got them all at the heal. Closing had thrown them away.
A link now holds its frames back once a probe finds its peer silent.

| `sim cut --nodes 120 --slowness 1.25`, one or two seeds | Recovery | Terms |
|---|---|---|
| Connections closed | 26.9 and 26.6 s | 0 |
| Kept | 35.3 s | 2 |
| Kept, and frames held back | 23.6 and 23.4 s | 0 |

With 600 nodes the last two gave 27.9 and 19.6 s. Three million packets still cross in the first three seconds, probably echoes that waited in the kept connections.

## An operator in a storm

`bench recover clients` said that a restarted node rejoined after 5.6 s, in the same reading in which it led again. Its log showed that it had kept up since about 2.3 s. Each request for the status makes a
new connection, and that waited among 3,000 clients. Operators' handshakes now go before clients', and the next run read 2.7 s.

## A link that sent one frame for ever

A test that makes a node send before it commits began to spin. With history lost, a receiver refused a bundle whose numbers it partly had, reported the lack at once, and got the bundle again. Sending again "only on
evidence" had removed the timer that used to bound this. A frame now goes again at most once in 100 ms.
