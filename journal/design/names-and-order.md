# A request by name follows the creation that was sent before it

**Problem.** A bank creates an account and tells a payer its name. The payer's `lookup` can reach the name's shard before the creation does. On three real nodes with no fault, 100 and 262 of 620 payments got `NoSuchVat`.
A reference carries a fence, and text carries none. The name may travel through any number of vats and clients, or outside the cluster, and it may be computed and never sent at all.

A chain on the new vat's reference must pay no round trip for a fix, and neither must a lookup that finds its vat.

## Options

None but the last was built, so the figures in this table are counted and not measured.

| Option | Covers | Against it |
|---|---|---|
| Hold all that a creator sends, until its creation has reached the shard | Every request, on every path | Each later call, answer and event of the creator waits up to 80 ms. While one shard is away, a bank that opens one account there pays nobody. |
| The same, only for messages that contain the name | | A name can be derived from an account's number. |
| Every frame carries the creations that it follows | Paths inside the cluster | It grows every packet and row, and passes through no old client and no HTTP request. |
| A miss waits a fixed time | Nothing for certain | A creation waited for over ten seconds behind its creator's other requests. |
| Each miss asks every kernel | Every path | At 600 kernels, 100 misses a second are 60,000 questions a second. Batches at each shard do not help, since 600 shards then see one miss each. |
| **One host asks every kernel, for a batch of misses** | Every path | Chosen. A miss takes longer. |

## The argument

A request that finds its name free is a miss, and waits at the shard (`Misses`). Any creation that was sent before the miss was sent before the search that the miss then starts (`CreationSearch`).
When a kernel gets the search's question, such a creation is in one of these places (`CreationsUnderWay`):

| Where | What the kernel does |
|---|---|
| At its gate | It reports the name. The shard waits until the creation has gone on, and searches again. |
| In its host's inbox | The host calls itself once, which puts the question behind the creation. |
| On the link to the shard | The host sends a call behind it, and answers when that has arrived. One row for each shard says whether that is needed. |
| On its way from a moved vat to the host that made that vat | The creating turn has told the host of its present kernel, which reports the name until the shard has confirmed. |

So when every kernel has answered with no report, every earlier creation has arrived or has been refused, and the miss may fail. A creation that arrives ends the wait at once, without the search.

**A caller's own order.** A caller that sends `lookup` and then `create` must not find its new vat. So each request names its `Asker`, and a miss fails if the creation comes from the same vat, or from a vat whose requests keep their order with that one's.
The host reads the asker from the call's charge. The first version did not know that a call drops a charge of zero bytes, which most calls have. The storm found moved vats whose lookups saw their own later creations. A call to a host now keeps its charge.

**Absent kernels.** Take two histories. In the first, a kernel sends a creation and a name, and is cut off after only the name has left. In the second it has sent no creation, and the payer has mistyped.
No other kernel can tell them apart. To wait would hang every lookup of a free name while any kernel is away, and to fail with another type would break each program that creates after `NoSuchVat`.
So a search waits six seconds for a kernel, which is longer than an election. The miss then fails with a `NoSuchVat` that says that a kernel did not answer, and later searches skip that kernel until it does.
A creation that has been reported is awaited for as long as it takes. The waits count seconds one at a time, so a restore's leap of the clock uses up only one.

**Nothing central is needed.** A shard that has not heard from the gathering host for eight seconds asks the kernels itself.

## Cost

| | |
|---|---|
| A lookup that finds its vat | No more trips or turns. Its call to the shard also carries the asker. |
| A creation | One more row is written. A moved vat also sends two more calls, for which nothing waits. |
| A miss | Two round trips, or three after a creation in its shard, and a quarter of a millisecond for each kernel while its batch gathers |
| The questions | About 4,000 a second for the whole cluster, until batches of 100 names fill. At 600 kernels that is at 670 misses a second. |

It needs cluster version 7, and `NameRequests` chooses between the two ways.

## What is left

- A kernel that is silent for six seconds, or that cannot reach the shard for four, may have a creation that a miss passes.
- A request that finds a vat does not wait. So it can pass another caller's `end`, and a creation that follows that `end`.
- A creation does not wait. So two creations of a name from different kernels have no order. If the one from the miss's own kernel arrives first, the miss fails.
- Nothing says whether another kernel's creation was sent before a miss or after it. So an `end` does not wait, and can pass a creation. At first it waited like a lookup. An independent test then lost 60 of 60 accounts that were made after the `end` was sent, where 0.6.0 lost 10, and 33 of 33 that were made three seconds later while a node was down. A `NoSuchVat` can be seen and repeated, and an ended vat cannot. A creation that passes an `end` is [spared by other means](ends-and-creations.md).
- Beside a region that is cut off, a miss took 14 s: eight for the gatherer and six for each shard. At 200 misses a second they filled their session's window, and its other calls took up to 9 s.
- A `list` cannot tell that it lacks a name. It would have to wait for every creation in the cluster, and so for the whole of any bulk creation. It would then show its own caller's later requests.
- A kernel that the gathering host's map does not have yet is not asked.

The second to the fifth need the first option, which makes every creator depend on its shards.

**A test that changed.** The fuzzer's recording of peers' packets had a lookup of a free name. Kernel 0 now asks its peers about that, and a
replay sent two of the five frames that a peer then acknowledged, so 9 of 15 seeds were refused. That recording now looks up a name that is
too long. The recordings of a client's packets keep the free name.
