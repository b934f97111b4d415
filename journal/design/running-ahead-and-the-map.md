# Running ahead waits for the map, and is off by default

**The problem.** Kernel A's leader sends a batch to kernel N [early](running-ahead.md), and dies before storing it. A's next leader runs the turn again, with other effects. A is then lost and
abandoned before N has heard, so N takes the batch as final. Both runs have effects. A [testament](../bugs/taken-back-batch-of-an-abandoned-kernel.md) at the keepers mended that only if
A's new leader reached them, since it did not wait for their answer.

## No rule gives both

We wanted a right answer, and a failover that needs nobody but the kernel's own two replicas. Take two histories, which both end with A and N's leader destroyed:

1. The batch was stored. N's leader heard so, and answered a client. N must keep it.
2. The batch was lost. A's new leader, cut off from all others, ran the turn again and answered a client. N must undo it.

N's followers and the keepers see the same in both. So in the second, A's leader must tell a survivor before it serves, and the only choice is whom.

| Option | |
|---|---|
| Every new leader of a spread kernel waits for the map | Right, but no spread kernel fails over while the map is down. |
| It waits for the map or for all its neighbours | Each kernel would save every neighbour's testament. And the nodes that take the map down mostly take a neighbour with them. |
| N saves on a majority that a batch is final before it acts on that | An abandoned kernel's batches could then count as dead. It adds a round trip between regions to every chain. |
| **It waits for the map only if its predecessor had raised a flag** | Chosen. |

The first was tried in the simulator. The next two were rejected on paper.

## The rules

- A leader commits a **flag** before it first sends early. So its first hop to a neighbour takes a commit.
- A successor that finds the flag opens the kernel only once the keepers have saved its testament.
- Until then it calls no batch dead. Otherwise one replica of N could undo a batch that another, after the abandonment, takes as final.
- A leader stops running ahead and lowers its flag when the map's leader does not answer a check-in, or reports an absent keeper. That takes up to about 15 s.

I first meant to send the testament after the rollback, as before. With the third rule, two new leaders would then wait for each other. It is now sent at the election. It need name only the
batches that were never stored, since every other dead batch has one of those among its causes.

Keepers that do not lead no longer hold testaments. A testament is repeated until it is saved. An `override map` that gives up commits can lose one, like any other commit.

## Why it is off

One wait is left: a leader that fails within those 15 s of the map is replaced only when the map is back. Two zones that fail together can do that. Defaults must keep calls going
without the map, so `run_ahead` is now off. It also [cost `far`](running-ahead.md#on-30-separate-machines) 120 ms at p99 on separate machines. The price is `near`, where every hop waits for a commit again.

| ms | Off | On, with no wait | On |
|---|---|---|---|
| Simulated, 100 seeds: the map's leader and three busy kernels lose their region. Delay of the next calls: median, worst | 1,445, 1,510 | 1,337, 1,354 | 1,422, 1,519 |
| Six real nodes on four cores, light load, one run: `near` median, p99 | 844, 883 | | 113, 135 |

Rows of the third release need no migration: a term that has stored an early batch counts as flagged.

## Do the runs notice?

No random run had combined `spread` with `abandon`, since spread kernels outlive a region. `sim --abandon --spread` loses two nodes that share kernels, just after one of them has sent early,
and one usual run in 221 does too. Each packet's sending and early arrival leave a mark in the rows. A run fails if a kernel keeps an arrival whose sending was taken back, even if no program noticed.

With the leader that did not wait, 13 of the first 60 seeds failed: ten on that check, two on a batch that was both final and dead, and one on a promise that settled in two ways. With the wait, none did.
Another 400 found a fault of the harness, which named too few kernels when one was moving, and [a bug in previews](../bugs/preview-outlived-its-sender.md). That may also have been the thirteenth.
