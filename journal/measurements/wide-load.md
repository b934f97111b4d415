# A wide cluster's packets

**Problem.** On 495 two-core machines at the whole peak, under `spread`, a node ran only 820 turns a second, but made 150 commits and sent 4,200 packets. The network stack took 40% of each machine, and the loop waited for a core 42% of the time.
A hop between regions cost 45 ms over the wire. Commits, second copies and bare acknowledgments were suspected, but nobody had counted the packets by kind.

## The counts

These are simulated: three regions of ten two-core nodes, 500 calls a second at each, three vats a node, keyed chains and running ahead. A **starved** machine pays 150 µs of its network stack and 80 µs of its loop for each write, and a **quick** one 20 and 10.
Those costs were chosen to fill the machine, and syncs cost no processor time. Each column is one run of 0.6 s and its drain, with 24 chains, so times show only large differences.

| A node's packets a second | Quick | Starved | Starved, paced |
|---|---|---|---|
| **Questions about the time, and answers** | 1,529 | **3,354** | **798** |
| Appends | 670 | 490 | 414 |
| Their acknowledgments, of which most ride on other writes | 669 | 488 | 432 |
| Releases | 613 | 435 | 362 |
| Links' packets, direct or relayed | 567 | 538 | 503 |
| Notices | 740 | 546 | 564 |
| Second copies | 39 | 62 | 63 |
| All | 4,827 | 5,914 | 3,138 |
| Writes to sockets | 4,096 | 4,480 | 2,647 |
| Batches | 391 | 263 | 225 |
| Cores | 0.32 | 1.91 | 1.38 |
| `near`; `far`, median ms | 177; 557 | 343; 694 | 251; 625 |

Thirty real nodes on a badly overloaded machine agreed: 66 to 71% of their packets were about the time, and they asked the jury once for every two or three requests.

Clients' calls put nearly every node of a wide cluster [in doubt](../design/clocks-of-many-sleepers.md) nearly all the time. About 90 turns a second read the time, too few for [the gate](../design/confirming-input.md), and each asked eight neighbours.
If all eight had not answered in 5 ms, it asked them again, with the spares. After 50 ms it asked them a third time, with 32 jurors. So busy machines made more questions, and those made them busier.
Regions of five nodes ask four, and their kernels use the gate, which is why dense runs never showed it.

## The rule

It holds in a region of nine or more, unless another region must answer too. The node keeps an average of how long its questions take, and counts none as over 25 ms.

- A question follows the last by at least four times that, and at most 30 ms. Requests that come meanwhile share it.
- The spares are asked after twice the average, and the jury after four times, but no sooner than before.
- A peer that has been asked about a request is not asked about it again for 200 ms.

It only delays or leaves out questions, as a network may. Which answers end a request is unchanged, and so is every packet. Quick machines keep their counts and their times: 4,809 packets, and 176 and 555 ms.
**It costs** a turn that uses the time up to 30 ms more where answers are slow, and a dead neighbour is passed over after up to 50 ms in place of 5.

`LargeRegionClocksTest` counts the questions, and suspends up to five machines amid them. One run in eight of `sim --clocks` has regions of eleven nodes, and `WrongClockTest` shows that those notice a paced request that waits for no question.
They did not notice, in ten seeds, a node that never asks again within one question, probably because later requests bring new ones.

## The gap

With three vats a node, a vat that waits for the time holds up far more calls than it would among the peak's fifty. These starved runs have thirty.

| | Packets about the time | All packets | Writes | Batches | Cores | `near`: p50, worst | `far` |
|---|---|---|---|---|---|---|---|
| Before | 3,614 | 6,392 | 4,523 | 303 | 1.93 | 329, 366 | 679, 711 |
| **Four times an answer's time, at most 30 ms** | 742 | 3,668 | 2,976 | 321 | 1.51 | **202, 216** | **590, 609** |
| Ten times, at most 50 ms | 319 | 2,642 | 2,097 | 230 | 1.09 | 231, 308 | 624, 715 |

## Real nodes

This is `bench chain --load peak --nodes 30 --spread --run-ahead --keyed --shape near`, on 24 cores of one machine, with 20 s of warming up and 8 s timed. The builds took turns. The host disturbed the runs marked †.

| | Packets a call | Commits a call | Cores a node | p50, ms | p99 |
|---|---|---|---|---|---|
| `662fd327f` | 8.8†, 9.0†, 9.2 | 0.55†, 0.53†, 0.64 | 0.64†, 0.64†, 0.68 | 330†, 346†, 256 | 406†, 420†, 316 |
| `e948e52a0` | 6.1†, 7.3, 7.9 | 0.55†, 0.65, 0.70 | 0.59†, 0.65, 0.65 | 316†, 240, 221 | 406†, 286, 253 |

So packets fell by a seventh to a third, and the undisturbed runs were quicker. **The aim of half the cores is missed:** a node spends most of what it saves on more commits. It has not run on separate machines.

## Not kept

| Starved and paced | Batches | Writes | Cores | `near`; `far` |
|---|---|---|---|---|
| As it is | 225 | 2,647 | 1.38 | 251; 625 |
| A light kernel's batches [stretch](../design/stretched-batches.md) too, to a loop that is 70% busy | 171 | 2,482 | 1.31 | 268; 637 |
| The same, to 50% | 120 | 2,254 | 1.20 | 287; 666 |

Half the commits save only 15% of the writes, since links' packets and notices go to so many peers that a longer batch joins none of them.

A fixed gap between questions would save quick machines a quarter of their writes. But a chain through vats that use the time would wait for it at every hop, so it was not built.

## What the gap costs a vat that often uses the time

A vat is held while its question is open, so the gap matters in proportion to how often each vat reads the time. These are the [harsh simulated machines](../design/stored-causes.md#measured), ten in a region, with 2,100 calls a second at each. One seed gave these medians and p99s.

| Vats a node | With the gap: `near`; `far`; cores | With none |
|---|---|---|
| 10, so each reads the time about 30 times a second | **849, 1,163; 1,229, 1,592**; 0.73 | 528, 673; 826, 1,079; 0.77 |
| 60 | 599, 809; 916, 1,251; 0.80 | 598, 803; 885, 1,162; 0.97 |
| 250, which is the peak's rate for a vat | 597, 754; 914, 1,234; 0.80 | 619, 800; 945, 1,350; 0.97 |

So at the peak's mix the gap costs nothing, and saves a sixth of the processor time. It stays. But on starved machines, vats that use the time tens of times a second are held for most of it. A vat with mail waiting could skip the gap. That was not built.
