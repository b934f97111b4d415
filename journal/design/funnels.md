# Funnels: one popular account among 600 machines

**The problem.** The peak chooses accounts by Zipf's law, so the first of 30,000 gets 8.7% of a third of all calls: about 7,000 a
second. One kernel runs far more than that when calls come in batches. Here they come from 599 nodes, thirteen a second from each, so
every call is a packet of its own, and so is its answer, and TCP acknowledges most of both.

On the first run with 600 two-core machines, that node's machine handled 29,000 packets a second. An ordinary one handled 5,000. Its
loop used 29% of a core and waited for one 46% of the time, behind the network's own work. Three things followed.

- The far chains' p99 was 528 ms, and the slow ones were nearly all from the generator whose chains start in that node's region.
- In a later run its hot vat's inbox grew to twelve seconds, while its links were acknowledged on time.
- After a region had been cut off for 30 s, the other nodes recovered in about eight seconds, and this one did not recover in the
  eighty that were watched. Its replicas' heartbeats queued behind the backlog, and its kernel went through more than thirty terms.

## Options

| Option | Verdict |
|---|---|
| Senders wait for company | At 13 packets a second, halving them takes a wait of about 100 ms. Not built. |
| Fewer bare acknowledgments | Built first, and was already in that run: see [scale](../measurements/scale.md). It leaves the calls' own packets. |
| Longer delayed TCP acknowledgments | Linux delays them 40 to 80 ms at most on such a link, so about 40% could ride on data. Not built. |
| Move the vat to a larger machine | Vats do not move, and it only postpones the limit. |
| **Neighbours gather its packets** | Chosen. |

The senders are many and slow, so the batching has to happen where their packets meet. A funnel is any quieter node of the same region.
It keeps nothing, so links treat it as part of the network, and no proof changes. It adds half a round trip in the region and up to
1.5 ms.

## Measured

102 two-core machines at the peak load, with the generator changed to send 42% of account calls to one account. That gives its node
the 7,000 calls a second that it has among 600. Each row is one run of `near` chains on a fresh cluster. Their final verdicts
were not recorded; runs with funnels at one and three times the usual peak had every answer right.

| | Packets a second at that machine | Idle, of 200% | p50 | p99 | Worst |
|---|---|---|---|---|---|
| Direct | 24,700 | 36% | 106 | 147 | 200 |
| A funnel for each 800 packets | 15,500 | 55% | 107 | 126 | 142 |
| For each 1,400, and one commit under way at a time | 10,500 | 89% | 107 | 127 | 146 |

Each commit sends one packet to each funnel, so the number of commits matters as much as the number of funnels. The last row is what
was kept: a kernel whose last batch went to eight kernels or more lets that batch commit before it seals the next. With it, the same cut
of 30 s ended with most chains done four seconds after the heal, and the last after ten.

That rule first applied from four packets a batch. Nine nodes on a host with slow commits then had a median of 499 to 505 ms at peak, against
the baseline's 480 to 498, so it was raised to eight. That guess was not borne out. Switched within one run on nine nodes, four gave medians of 467, 471 and
464 ms and eight 467, 472 and 463, while the baseline had 473, 463 and 462. Eight stays.

## Wrong guesses

- **That a threshold alone decides.** At four times the peak every node is past 2,000 packets a second, and all would relay for each
  other. So a neighbour agrees only for a node that is twice as busy as itself. Asking it again each second also finds a dead one.
- **That a neighbour's own packets say how busy it is.** A node that led nothing [agreed for its whole region](../bugs/an-idle-node-was-everybodys-funnel.md). What it has promised now counts too.
- **That the inbox grew because of the network.** A step was limited to 2 ms, and reading sockets was not limited at all. At the limit
  of its processor the loop took calls faster than it ran them. A step now lasts 50 µs for each packet read before it, up to 20 ms. This
  cause was inferred from the links' timely acknowledgments, and was not profiled.
- **That offers belong to a pair of nodes.** With two kernels a node, the quiet kernel's direct packets told each sender to stop using
  the funnel. They now belong to a kernel.
- **That silence finds every broken funnel.** A sender that was cut off from its funnel alone went direct, was offered the same funnel,
  and stalled for 2.9 s. It now stays direct while that connection's ping is unanswered. A review found this and the one above.

## Against a fixed second level

The rival was to send every packet into another region through one of a few fixed relays, as many as the square root of the region's size.
A sender then needs two connections between regions and not 400, and there is no special case for a crowd. It is commit bd0367f
(`-Dvatline.relays=true`), which the next commit removed. Each figure is one run of `vatline sim cut`, whose machines have 1.6 cores to spare.

| | Funnels | Fixed relays |
|---|---|---|
| 600 nodes: far p99 | 464 ms | 490 ms |
| p99 of a call to the hot account | 94 ms | 152 ms |
| Cores of the hot machine | 0.73 | 1.00 |
| Recovery from the cut | 13.0 s | 14.0 s |
| 120 nodes, each making 420 calls a second: cores of an ordinary node | 0.40 and 0.45 | 0.37 |
| Cores of a relay | | 0.70 |

Funnels won. The relays added a hop and a wait to every crossing, and did nothing for the third of the hot account's calls that come from its own
region. They saved an ordinary node only about a tenth, since it has few packets to batch even on one connection. A relay's extra third of a core
would be about 0.7 among 600, because its share of the region grows with the square root. The hope that fewer handshakes would speed up the recovery was
wrong too. The relays had no way around a dead relay yet, which would have been more code. Neither was timed on real machines here.

## The thresholds

Past 2,000 packets a
second from 48 nodes or more, it enlists quieter nodes of its region as **funnels**, one for each 1,400 packets a second and at most 24.
Senders then address it through a funnel, which gathers their packets for 1.5 ms and passes them on in one write. Answers return the
same way. A funnel stores and commits nothing, so losing one is like losing packets: after 0.8 s of silence a sender pings its funnel,
and goes direct only if that does not answer. Offers lapse six seconds after the crowd has thinned.
