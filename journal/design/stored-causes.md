# A batch is final once its causes are stored

**The problem.** On [thirty machines](../measurements/thirty-machines-running-ahead.md) at the peak, [running ahead](running-ahead.md) made `far` 3.6 times as slow. We blamed the machines that were short of processor time.
They only set it off.

## The cause

A batch was final once its needs were, so word passed from batch to batch, one notice at a time. Busy leaders seal at different moments, and each takes packets from all the others. So the longest path through their
batches gains a link about every millisecond. If a notice takes longer than that, the word falls behind the work **without bound**, until a batch is 250 ms late and the brake stops early packets.

A model of just the batches and notices shows the step. Each cell is the mean and p99, in ms, of a follower's wait from storing a batch until it knows that it is final. It has no brake, and runs for two or four seconds.
A notice takes 0.5 ms on the wire, and then waits for its loop.

| Kernels; batches apart; mean wait for a loop | By needs | By stored causes | If every store were known at once |
|---|---|---|---|
| 10; 8 ms; 0.5 ms | 0.6, 4 | 0.3, 2 | 0.1, 2 |
| 10; 8 ms; 2 ms, and **no slow machine** | **1,551, 2,747** | 1.8, 10 | 1.0, 8 |
| The same, and one machine loses 40% of its time | 1,779, 3,069 | 3.3, 20 | 2.3, 17 |
| 40; 8 ms; 1.5 ms, with pauses of up to 40 ms every 3 s | 3,356, 6,048 | 4.6, 28 | 3.5, 28 |
| 200; 290 a second; 0.3 ms | 0.1, 2 | 0.1, 2 | 0.1, 1 |
| The same, with those pauses | 15.4, 53 | 4.2, 25 | 3.3, 24 |

A real loop dozes for 1.5 ms, and the cluster's round trip within a region was 3 ms. Its leaders' batches took 248 ms to become final, which is where the brake holds them.
[The earlier simulation](../measurements/running-ahead-at-scale.md) missed all this because computing was free in it.

## The rule

An early packet already listed its **causes**: the last undecided batch of each kernel that it depends on, however indirectly. From cluster version 6, a stored batch whose predecessor is final
is also final once each of its causes is known to be **stored**.

- A briefing names the causes that no earlier batch had.
- A replica sends its notices when a batch is stored, and again if it is final only later.
- Each notice carries all that its sender has learned to be stored since its last one to that neighbour. Nobody waits before passing that on, so it takes the quickest way where finality took the slowest.
- The log, the fates, inquiries and a new leader's decisions are as before. So a lost notice costs only time.

## Why it is safe

Call a batch's ancestors all that it reaches through needs and through earlier batches of a term. By induction on the order of seals, a batch is final exactly if it and all its ancestors are stored. Each ancestor is one of these:

1. It is an ancestor of a batch that some leader knew to be final, or that batch itself. Only such a cause is ever left out or forgotten.
2. It is earlier in the batch's own term, and so is stored with it.
3. It is at or before one of the causes, in that cause's term, and so is stored with it.

The causes that an earlier batch had are covered, since the predecessor is final. A follower that has missed a briefing does not know that, and waits for its leader's word.

A follower learns that a batch is stored exactly where it did before, by the rule for [releasing packets](regions.md). A stored batch is made void only if a need is dead, and that goes back to a batch that is never stored.
An abandoned kernel's list of aborted batches comes from a leader that had all its stored batches, so it too names only those and what followed from them.
Only an override that gives up commits can lose a stored batch. It could lose a final one before.

## Measured

The simulator has 30 nodes with the peak's mix of calls, at a quarter of the rate and four times the cost of a turn. Chains are keyed, and each cell is one seed's median and p99 in ms.
The first two uneven rows had 30 vats a node, and the rest 10.
**Uneven** has one machine in ten stopped for 35% of the time, in spells of up to 20 ms, and the rest for 5%. **Harsh** has 40% and 10%, cores that are 1.6 times slower, 1 ms between neighbours, and pauses of up to 40 ms every 3 s.

| | Uneven: `far` | `near` | Harsh: `far` | `near` |
|---|---|---|---|---|
| No running ahead | 600, 694 | 972, 1,039 | 811, 1,009 | 1,204, 1,360 |
| By needs | 748, 934 | 257, 357 | **3,286, 3,965** | 1,007, 1,403 |
| **By stored causes** | 662, 749 | 230, 289 | 1,008, 1,208 | 438, 576 |

On 30 four-core machines with the whole peak, `far`'s median fell from 3,407 to about 1,230 ms, against about 950 with no running ahead, and a leader's wait from 248 to 95 ms. That median is of the calm seconds: the balancer's moves made the run's p99 28 s.
What is left is the wait for each region's slowest follower, which [head starts](head-starts.md) shorten.

## What notices cost

With 200 kernels in a region a notice has up to 1.2 kB, and took 10 µs to write and read before its objects were dropped. A node sends about 750 a second.

In a busy region, each hop out waits only for a follower's first notice. So where a batch has three or more receivers, the leader's notices and the second ones wait up to 6 ms to ride on another write.
With ten kernels on quiet simulated machines, that took a node from 0.91 cores to 0.88, and added 2 ms to a chain. Letting second notices wait in a quiet region too raised the model's mean wait from 0.1 ms to 2 or more.

## Not built

| Option | Why not |
|---|---|
| Only the steps of chains go early, so that few batches depend on each other | Half of the peak is chains: 1,450 hops a second from each kernel to nine neighbours. Only a rule that knew the timed chains from the others would thin that. |
| A bound on the causes that a kernel takes on | Likewise, nearly every hop within a region would wait for its commit again. |
| **Early packets between regions too** | It was tried, by leaving out one condition. A chain then waits for the slowest machine once, and not at each hop: uneven `far` was 610 and 715, and `near` 252 and 348. But one lost batch would restart all three regions, a plain result would lose its preview, notices tripled, and nodes took 0.87 cores against 0.71. |
| One replica in each region works out every fate | With 200 kernels it would take 60,000 messages a second, on a machine that may be the slow one. |
| The third region's follower sends word too | It comes 40 ms later, which is longer than most stalls. |

## Do the runs notice?

| Removed | Runs of `vatline sim ahead` until one failed |
|---|---|
| A leader takes on a packet's indirect causes | 4 |
| A cause must be stored | 1 |

With every rule, `vatline sim ahead` made 176,000 runs with no violation, and 44% of them had a void. Those were 85,000 of df3c1ee8 from seed 67000001, and then, with [the quicker start](starting-over.md),
53,000 from seed 67200001 and 38,000 from seed 67600001. So did 300 runs of `sim --abandon --spread` from seed 67400001.
Of 300 runs of `sim --gathered` from seed 67500001, two seeds failed. In one the harness began an upgrade that needs version 6. In 67500252 a lane's calls ran out of order, also with this rule removed. That was before [services' objects ceased to be slowed](lanes.md#the-third-attempt-kin), and the seed passes in release 0.6.0.

## Second reading

A model that had not written this checked the argument against the code, and found no flaw. It rests on two things that the argument does not say. A batch's early packets are made in the same step as its seal, so it takes on no cause after listing them.
And a leader opens its kernel only once every earlier term's batches are decided, so its causes need not reach back into those.

`vatline sim ahead` had no violation in 4,000 more runs from seed 81000001. Nor had it with [the rules for a replaced leader](starting-over.md#a-leader-that-is-replaced-while-it-lives), in 4,000 from seed 81100001 and 3,000 from seed 81200001.
