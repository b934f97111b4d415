# Slowing a vat whose flood comes from many objects

**Problem.** Only the object that sent was slowed, so that the rest of its vat could release the flood. A vat that made an object for each send was never slowed: it made 297 sends in 3 s, and was cut after 104.
Nobody knows before a turn whether it will send, and a worker looks just like the helper that would release the flood.

| Option | Verdict |
|---|---|
| New objects inherit their maker's debt | [Tried earlier](../bugs/bounds-that-stay-open.md). It misses a maker that sends nothing, and many old objects that each send once. |
| Undo a turn that sends on an indebted connection, and run it again later | Not built. Each such turn runs twice, and each waiting worker polls, unless connections get queues of their own, which moves and surveys must then know. |
| **Pause the whole vat after such a turn, but only near the hard cap** | Chosen. No order can change, since everything waits. Nothing is stored but the alarm that a vat already has while its program loads. |

The pace falls from a third of the hard cap, as an object's does from the soft limit. With the default limits, one flooding object needs about an hour to get there, and until then its vat notices nothing.
A pause lasts at most 250 ms, so one large send cannot stop a vat for minutes. So workers that each send over 16 KiB go faster than the slowest pace, at four turns a second.

**Costs.** A call within its window pays one comparison. In a vat that pauses, every call waits behind the sending turns ahead of it in the inbox, even one that would release the flood. Resolutions from other vats are not held up.
That wait can be long. On three real nodes, a loop that made workers faster than they ran, each sending 16 kB, was slowed and not cut. But its inbox had grown, and one unrelated call to that vat took 134 s.

From cluster version 5, [only the senders wait](../bugs/whole-vat-paused-near-the-cap.md).

**Test.** `ManySendersTest`, and the random runs with low caps.
