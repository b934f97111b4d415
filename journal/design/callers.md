# How a caller travels

**Problem.** A vat could not learn who had asked. In a trial as a settlement network, an administrator's `fund` calls made money and left no trace, and no program could demand two approvers.
But a call that uses none of this was to cost at most 2% more, and the main job is keyed chains of ten hops.

**Decision.** A `Requester` (holder, key, and whether the call is direct) rides in a call's context and in a saved step. The session's kernel makes it from the connection's token, and a host adds a POST's key.
No request is stamped until the metadata lists its holder. The first release of a jar that mentions `Caller` or `Recorded` lists everyone, and waits until every kernel that answers has that map.

| Option | Verdict |
|---|---|
| Always carry it | Rejected. See the figures. |
| Carry a short handle, and look the caller up when a turn asks | Rejected. `caller()` returns at once, so the turn would need a new wait, on a kernel that may be down. |
| A small number for the holder | Rejected. The key is most of the bytes, and the numbers would need a table that outlives tokens and restores. |
| Stamp only calls to vats that ask | Not possible. A pipelined call has no known target, and an upgrade can make any vat ask. |
| Stamp the first hop, and drop it at a program that never asks | Rejected. A single call would still pay in every cluster, and a plain vat in the middle would silently lose the caller. |
| An option on each token | Rejected. It would have to be off by default, so the administrator's call would again be the unknown one. |
| **One list in the map, set by the first program that asks** | Chosen. A cluster with no such program has the same bytes as before. |

## What it costs

Bytes between nodes for each call, in the simulator: 1,000 chains of ten hops over nine kernels, with replicas in three regions, and the holder `admin`.

| Chains a second | Key | No caller | With it | More |
|---|---|---|---|---|
| 100 | None | 1,120 | 1,148 | 2.5% |
| 100 | A UUID | 1,157 | 1,336 | 15% |
| 2,000 | None | 686 | 698 | 1.7% |
| 2,000 | A UUID | 724 | 874 | 21% |

One run each of `bench chain --spread --run-ahead --keyed --shape far --rate 100` gave 1,444 and 2,341 bytes. That machine was overloaded, and the gap has not been explained, so it needs a quiet run.

## Sparing the calls that cannot need it

With only a list of holders, one program that asked made every keyed call in the cluster pay. No encoding could bring that to 2%: a random UUID has 16 bytes that cannot be compressed, and each hop sends or logs them about four times.
So the key must not travel where nobody will read it.

"Stamp only calls to vats that ask" was rejected because a pipelined call has no known target. But it has a known **method**, and a call can lead from one program to another only if both have a remote method of that name.
So the metadata also lists methods: those of each program that asks, and of each program that shares a name with the list. A chain from a client or a host keeps its caller only if it has a listed method, or makes a vat. Inside a listed program nothing changed.

| Option | Verdict |
|---|---|
| List only the methods of programs that ask | Rejected. A plain router in front of the hub would lose the caller. |
| Follow `--reach` | Rejected. A reference can be handed to any program. |
| Tell the methods that a program serves from those that it calls, or follow its code | Not built. It would spare a plain method of a program that asks elsewhere. |
| A table of each program's methods | Not built. Programs from before the raise would have no row. A release that adds names has each kernel read its own programs' jars, twice. |

Programs are spread over the shards, so a release asks every kernel, lists the result, and asks again in case another release came between. A silent kernel makes all methods count, for good: it is safe, and costs what every cluster paid before.

`CallerCostTest` sends 1,000 keyed chains of ten hops through a deployed program, on three nodes with three replicas, and counts the nodes' bytes:

| The cluster | Bytes | More |
|---|---|---|
| No program asks | 6,564,491 | |
| Another program asks | 6,574,060 | 0.15%, which is chance |
| These chains carry their callers, with a UUID in 17 bytes | 7,253,551 | 10.5% |

A request that is spared still has its methods' names read and looked up, once where it enters. That takes 43 to 67 ns for each call in a loop by itself, against about 100 µs for a call at the peak. Two whole clusters have not been timed side by side.
A keyed POST also carries its holder as far as its key's shard, and into the step that waits there, since the host's own call is not judged. That has not been measured.

## What carries one

- **A step has the caller of the turn that saved it.** Taking that of whoever settles its promise would let a worker, or any holder of a resolver, lend a name to work that it never saw.
- **Timers carry it too.** An expiry is part of a payment's story. The price is that a loop keeps its first caller.
- **`isDirect`.** Without it, any vat that Ann calls could approve in her name, and one vat that two people call could be both approvers.
- **An unknown caller throws.** An `Optional` was the first design. A set of those would count "unknown" as a second approver. It is no `Refusal`, so a step that meets it is parked and not lost.
- **A service's vat and a host's timers drop it.** One turn of a service works for all its callers, and a key's timer lasts a day.

## Checks

`EventTraffic` demands the true holder, key and directness on every entry, in the random runs. `EventRunsTest` shows that they fail if a step forgets its caller, if a vat's own call stays direct, or if a listed method's request loses it.

## Second reading of the list of methods

This was an independent reading, by a model. The list had only the methods that the program's own interfaces declare, or those of a library that mention the API. So a remote interface that inherited `get` from the JDK's `Supplier`,
or a method from a library's plain interface, lost its caller, and `caller()` threw. Every interface that a program leads to is now read. `CallerUseTest` and `CallerCostTest` have the cases.

It found no way to a wrong caller, since the list only ever drops one. By reading, one case is left: a kernel that answers a release's first question, is silent at its second, and meanwhile releases a plain program by a stale map.
That program's methods are then not listed, and `caller()` throws behind it until it is released again, or `vatline callers --all-methods`.
