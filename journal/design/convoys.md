# Which calls ride along with a chain

**Problem.** Up to 128 later messages travelled with every hop, [whatever their size](../measurements/sizes.md#deep-pipelines). So 40 hops moved each argument 21 times, and chains with large arguments overloaded a cluster.
A hop's address is unknown until the one before has run. An argument therefore either rides along, or costs a delay.

| Option | Verdict |
|---|---|
| Count every 300 bytes as one of a convoy's 64 messages | [Tried earlier](../bugs/bounds-that-stay-open.md): 4.6 moves. But the call that overfills a convoy still follows it, so one large argument at the end of a small chain rides all the way. |
| Have the sender mark the call before a large one | Not built. A client's calls can come in separate requests. |
| **Let a place halt when a call comes that is too large for the hops ahead** | Chosen. A message may ride behind three others, or behind as many as keep its extra bytes under 16 KiB. |

The decision used to be made as a call left, for its result's place. It is now made as a call arrives, so `Relay` knows nothing of halts. A forwarder that halts does shorten, which forwarders otherwise never do.
That is safe because it sends nothing between its watch and the answer. The watch follows every call that has gone on, and the answer's fence covers them.

On bare kernels 40 ms apart, with the later calls waiting in a kernel that the chain does not return to:

| Hops | Bytes in each | Moves of each before | Moves now | Delays now |
|---|---|---|---|---|
| 10 | 1,500 | 5.6 | 5.6 | 11 |
| 10 | 3,000 | 5.5 | 3.0 | 12 |
| 10 | 20,000 | 5.5 | 2.2 | 13 |
| 40 | 3,000 | 20.6 | 3.4 | 47 |
| 40 | 100,000 | 20.5 | 2.4 | 53 |
| 200 | 3,000 | 54.7 | 3.5 | 234 |

Getting to that kernel is one more move. A chain took one delay more than its hops before, except that the folded one of 100 kB took 113, since it waited for grants.
A plain call pays one comparison, and no row or frame has changed.

**What went wrong.** A halted place must pass on the cancellation of a watch that it had forwarded. That frame and the place's later release at first followed the same position, and the release could overtake it. One random run in 250 with moves failed.

**Left.** A convoy that takes over ten seconds is followed by all the rest, once. A call that follows a run of tail calls goes through each, up to 256.
